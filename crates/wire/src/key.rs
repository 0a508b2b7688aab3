//! Message authentication codes, here called *tags*: SipHash-1-3 (Aumasson and Bernstein, 2012) under the job's
//! key.

use core::fmt;
use core::hash::Hasher;

use siphasher::sip::SipHasher13;

/// The job's secret. It is fresh for every job, so nothing recorded from one can be replayed into
/// another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(pub [u8; 16]);

impl Key {
    /// Authenticates the concatenation of `parts`. `purpose` keeps a tag that was made for one kind
    /// of message from passing as another.
    pub fn tag(&self, purpose: &str, parts: &[&[u8]]) -> u64 {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        hasher.write_u8(purpose.len() as u8);
        hasher.write(purpose.as_bytes());
        for part in parts {
            hasher.write(part);
        }
        hasher.finish()
    }

    /// A key for another algorithm, which says nothing of this one.
    pub fn derive(&self, purpose: &str) -> [u8; 16] {
        let half = |half| u128::from(self.tag(purpose, &[&[half]]));
        (half(0) << 64 | half(1)).to_le_bytes()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}
