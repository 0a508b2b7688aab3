//! Replays every input that has been kept: those that once broke something, and some that reach far.

use std::fs;
use std::path::Path;

fn replay(name: &str, target: fn(&[u8])) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/corpus");
    for file in fs::read_dir(corpus.join(name)).unwrap() {
        let path = file.unwrap().path();
        println!("{}", path.display());
        target(&fs::read(path).unwrap());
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
