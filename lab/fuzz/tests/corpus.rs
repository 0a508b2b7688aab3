//! Replays every input that has been kept: those that once broke something, and some that reach far.
//!
//! Each is also tried with a few bytes changed, so that a target which has gone stale is noticed here.

use std::fs;
use std::path::Path;

/// Numbers that are often mishandled, for formats that are text.
const EXTREMES: [&str; 5] = ["0", "4294967295", "18446744073709551615", "1e308", "-1"];

fn altered(mut input: Vec<u8>, random: &mut fastrand::Rng) -> Vec<u8> {
    for _ in 0..random.usize(1..4) {
        let at = random.usize(..=input.len());
        let is_digit = |it: &&u8| it.is_ascii_digit() || **it == b'.';
        if let Some(start) =
            (at..input.len()).find(|&it| input[it].is_ascii_digit()).filter(|_| random.bool())
        {
            let end = start + input[start..].iter().take_while(is_digit).count();
            input.splice(start..end, EXTREMES[random.usize(..EXTREMES.len())].bytes());
        } else {
            input.splice(at..input.len().min(at + 1), [random.u8(..)]);
        }
    }
    input
}

fn replay(name: &str, target: fn(&[u8])) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/corpus");
    let rounds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(5, |it| it.parse().unwrap());
    for file in fs::read_dir(corpus.join(name)).unwrap() {
        let path = file.unwrap().path();
        println!("{}", path.display());
        let input = fs::read(path).unwrap();
        target(&input);
        for seed in 0..rounds {
            let input = altered(input.clone(), &mut fastrand::Rng::with_seed(seed));
            assert!(std::panic::catch_unwind(|| target(&input)).is_ok(), "with seed {seed}");
        }
    }
}

macro_rules! corpora {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            replay(stringify!($name), graywire_fuzz::$name);
        }
    )*};
}

corpora!(stranger insider datagram partial scenario history control settings store agent session);
corpora!(scrape liveness offer doctor etcd netlink report flight roster);
corpora!(trains views relay queue_pairs rendezvous gnmi port_map machine status);
