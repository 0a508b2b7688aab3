#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| graywire_fuzz::roster(input));
