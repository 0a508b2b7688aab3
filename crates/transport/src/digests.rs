//! The MACs of trains' cargo: AEGIS-128X4, which runs at the cache's speed.
//!
//! A digest covers only the bytes, and the head's own tag ties the digest to one stream. So a
//! piece's maker can digest it once for all its receivers, while the piece is still in the cache.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use aegis::aegis128x4::Aegis128X4Mac;
use bytes::Bytes;
use graywire_wire::Key;
use rustc_hash::FxHashMap;

use crate::TransportConfig;

/// Pieces are digested in advance until so many have been made since the last train.
const PIECES_AHEAD: u32 = 64;

/// A nonce, and the MAC under it.
#[derive(Clone, Copy)]
pub(crate) struct Digest {
    pub nonce: [u8; 16],
    pub tag: [u8; 16],
}

/// Makes and checks digests, and remembers those that were made in advance. Clones share that.
#[derive(Clone)]
pub struct Digests {
    key: [u8; 16],
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// Its upper half stands for the endpoint and its process, so no nonce is repeated under a key.
    nonce: u128,
    pieces_ahead: u32,
    /// By the address and the length of a piece that is alive.
    known: FxHashMap<(usize, usize), Digest>,
}

/// Forgets a piece's digest before the piece's memory can be used again.
struct Digested(Bytes, Digests);

impl Digests {
    pub(crate) fn new(config: &TransportConfig) -> Self {
        let digests = Self { key: config.key.derive("cargo key"), state: Arc::default() };
        digests.salt(&config.key, u64::from(config.rank) << 32 | u64::from(config.incarnation));
        digests
    }

    /// Moves to other nonces, which depend on the present ones and on `salt`.
    pub(crate) fn salt(&self, key: &Key, salt: u64) {
        let nonce = &mut self.state().nonce;
        *nonce = u128::from(key.tag("nonces", &[&nonce.to_le_bytes(), &salt.to_le_bytes()])) << 64;
    }

    /// Returns `piece`, and spares a train the reading of it. `contents` must be the same bytes.
    pub fn prepare(&self, piece: Bytes, contents: &[u8]) -> Bytes {
        let mut state = self.state();
        let Some(left) = state.pieces_ahead.checked_sub(1) else { return piece };
        state.pieces_ahead = left;
        drop(state);
        let digest = self.make(contents);
        self.state().known.insert(place_of(&piece), digest);
        Bytes::from_owner(Digested(piece, self.clone()))
    }

    pub(crate) fn of(&self, cargo: &[u8]) -> Digest {
        let mut state = self.state();
        state.pieces_ahead = PIECES_AHEAD;
        let known = state.known.get(&place_of(cargo)).copied();
        drop(state);
        known.unwrap_or_else(|| self.make(cargo))
    }

    pub(crate) fn is_right(&self, digest: &Digest, cargo: &[u8]) -> bool {
        self.mac(&digest.nonce, cargo).verify(&digest.tag).is_ok()
    }

    fn make(&self, cargo: &[u8]) -> Digest {
        let mut state = self.state();
        state.nonce = state.nonce.wrapping_add(1);
        let nonce = state.nonce.to_le_bytes();
        drop(state);
        Digest { nonce, tag: self.mac(&nonce, cargo).finalize() }
    }

    fn mac(&self, nonce: &[u8; 16], cargo: &[u8]) -> Aegis128X4Mac<16> {
        let mut mac = Aegis128X4Mac::new_with_nonce(&self.key, nonce);
        mac.update(cargo);
        mac
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn place_of(piece: &[u8]) -> (usize, usize) {
    (piece.as_ptr().addr(), piece.len())
}

impl AsRef<[u8]> for Digested {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Digested {
    fn drop(&mut self) {
        self.1.state().known.remove(&place_of(&self.0));
    }
}

#[test]
fn a_prepared_digest_serves_every_train_of_its_piece_and_no_later_piece() {
    let digests = Digests { key: [1; 16], state: Arc::default() };
    let (contents, first) = (Bytes::from(vec![7; 1000]), digests.of(&[]));
    let piece = digests.prepare(contents.clone(), &[7; 1000]);
    let [one, other, part] = [&piece[..], &piece[..], &piece[..999]].map(|it| digests.of(it));
    assert!(one.nonce == other.nonce && one.nonce != first.nonce && one.nonce != part.nonce);
    assert!(digests.is_right(&one, &piece) && !digests.is_right(&one, &piece[..999]));
    drop(piece);
    assert!(digests.of(&contents).nonce != one.nonce);
}
