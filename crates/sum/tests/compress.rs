//! Compressed floats come back bit for bit, are as small as is claimed, and are refused if they are damaged.

#[allow(dead_code)]
#[path = "../benches/data/mod.rs"]
mod data;

use data::{Data, FLOATS};
use graywire_sum::{Dtype, Malformed, compress, expand, expanded_bytes};

fn compressed(dtype: Dtype, elements: &[u8]) -> Vec<u8> {
    let mut out = vec![0xa5; 2 * elements.len() + 5];
    let length = compress(dtype, elements, &mut out).unwrap();
    assert_eq!(compress(dtype, elements, &mut vec![0; length - 1]), None);
    out.truncate(length);
    out
}

fn expanded(bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut out = vec![0x5a; expanded_bytes(bytes)?];
    expand(bytes, &mut out).map(|()| out)
}

#[test]
fn any_bits_of_any_length_come_back() {
    let mut random = fastrand::Rng::with_seed(1);
    for trial in 0..4000 {
        let dtype = FLOATS[trial % FLOATS.len()];
        // Each byte of an element has its own mask of the bits that vary. Some elements are zero, or all ones.
        let [fixed, varying] = [(); 2].map(|()| random.u64(..) & random.u64(..));
        let (odd, rarity) = ([0, u64::MAX][random.usize(..2)], 1 << random.u32(..10));
        let element = |_| match random.u32(..rarity) {
            0 => odd.to_le_bytes(),
            _ => (fixed ^ random.u64(..) & varying).to_le_bytes(),
        };
        let elements = Vec::from_iter((0..trial % 1100).map(element));
        let bytes = Vec::from_iter(elements.iter().flat_map(|it| &it[..dtype.bytes()]).copied());
        assert_eq!(expanded(&compressed(dtype, &bytes)), Ok(bytes), "trial {trial}");
    }
}

#[test]
fn gradients_keep_under_four_of_their_exponents_eight_bits() {
    const ELEMENTS: usize = 8192;

    for dtype in [Dtype::Bf16, Dtype::F32] {
        for (data, most_bits) in [(Data::Normal, 3.0), (Data::Cauchy, 3.5), (Data::Sparse, 3.5)] {
            let bytes = compressed(dtype, &data.input(dtype, 0, ELEMENTS)).len();
            let bits = (8 * bytes) as f64 / ELEMENTS as f64 - (8 * dtype.bytes() - 8) as f64;
            assert!(bits < most_bits, "{dtype:?} {data:?}: {bits}");
        }
    }
}

#[test]
fn integers_are_left_alone() {
    assert_eq!(compress(Dtype::I32, &[0; 4096], &mut [0; 8192]), None);
}

#[test]
fn damage_is_refused_or_gives_the_stated_length_and_a_wrong_length_is_always_refused() {
    let mut random = fastrand::Rng::with_seed(2);
    for dtype in FLOATS {
        let sound = compressed(dtype, &Data::Cauchy.input(dtype, 0, 700));
        for length in 0..sound.len() {
            assert_eq!(expanded(&sound[..length]), Err(Malformed));
        }
        assert_eq!(expanded(&[&sound[..], &[0]].concat()), Err(Malformed));
        assert_eq!(expand(&sound, &mut vec![0; 699 * dtype.bytes()]), Err(Malformed));
        for _ in 0..5000 {
            let (mut damaged, reach) = (sound.clone(), 1 << random.u32(..11));
            damaged[random.usize(..reach).min(sound.len() - 1)] = random.u8(..);
            assert!(
                expanded(&damaged).is_err() || expanded_bytes(&damaged).unwrap() <= 2 * sound.len()
            );
        }
    }
}
