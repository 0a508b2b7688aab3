//! Message authentication codes (SipHash), which tie frames to the job, the pair of NICs, the stream and its receiver.

use aegis::aegis128x4::Aegis128X4Mac;
use graywire_wire::{Key, Rank};
use highway::{HighwayHash, HighwayHasher};
use rustc_hash::FxHashMap;

/// The size of a tag.
pub(crate) const TAG_BYTES: usize = 8;

/// How many of an endpoint's earlier processes are remembered. A forged frame is tried under each.
const MOST_FORMER_SALTS: usize = 4;

/// One run of segment numbers from one NIC to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StreamId {
    pub source: Rank,
    pub destination: Rank,
    /// The source's incarnation, then a count of its streams, so a later stream has a greater id.
    pub id: u64,
}

impl StreamId {
    fn to_bytes(self) -> [u8; 16] {
        let pair = u128::from(self.source) | u128::from(self.destination) << 32;
        (pair | u128::from(self.id) << 64).to_le_bytes()
    }
}

/// A stream, with the salts of the two processes that its tags are tied to.
#[derive(Clone, Copy)]
pub(crate) struct Salted {
    stream: StreamId,
    source: u64,
    destination: u64,
}

impl Salted {
    fn name(self) -> [u8; 24] {
        let mut name = [0; 24];
        name[..16].copy_from_slice(&self.stream.to_bytes());
        name[16..].copy_from_slice(&self.destination.to_le_bytes());
        name
    }
}

/// Makes tags with the job's key.
pub(crate) struct Signer {
    key: Key,
    aegis_key: [u8; 16],
    highway_key: [u64; 4],
    /// Of the endpoints whose processes have one.
    pub salts: FxHashMap<Rank, u64>,
    /// Of the processes that those have replaced, the latest first.
    former_salts: FxHashMap<Rank, Vec<u64>>,
}

impl Signer {
    pub fn new(key: Key) -> Self {
        let highway_key = [0, 1, 2, 3].map(|word| key.tag("payload key", &[&[word]]));
        Self {
            key,
            aegis_key: key.derive("segment key"),
            highway_key,
            salts: FxHashMap::default(),
            former_salts: FxHashMap::default(),
        }
    }

    /// The stream as it is between the present processes.
    pub fn salted(&self, stream: StreamId) -> Salted {
        let salt = |end| self.salts.get(&end).copied().unwrap_or(0);
        Salted { stream, source: salt(stream.source), destination: salt(stream.destination) }
    }

    pub fn add_former_salt(&mut self, end: Rank, salt: u64) {
        let salts = self.former_salts.entry(end).or_default();
        salts.retain(|&it| it != salt);
        salts.insert(0, salt);
        salts.truncate(MOST_FORMER_SALTS);
    }

    /// The stream as it was before one of its ends, or the other, was replaced.
    pub fn formerly_salted(&self, stream: StreamId) -> impl Iterator<Item = Salted> {
        let (present, former) =
            (self.salted(stream), |end| self.former_salts.get(&end).into_iter().flatten());
        let to =
            former(stream.destination).map(move |&destination| Salted { destination, ..present });
        to.chain(former(stream.source).map(move |&source| Salted { source, ..present }))
    }

    /// The number of a stream's first segment. It is as good as random, so a segment of any other
    /// stream or job misses the few thousand numbers that a receiver would accept, at odds of 2^52.
    pub fn origin(&self, stream: StreamId) -> u64 {
        self.key.tag("origin", &[&stream.to_bytes()])
    }

    /// The tag of a segment's header and of as much payload as is to be covered.
    ///
    /// SipHash is the quickest to start, and takes the payload's digest. AEGIS makes that several times as fast as
    /// HighwayHash does, but only on a processor that has AES. The header says whether it is `by_aegis`.
    pub fn segment(
        &self,
        stream: Salted,
        header: &[u8],
        payload: &[u8],
        by_aegis: bool,
    ) -> [u8; TAG_BYTES] {
        let tag = |digest: &[u8]| {
            self.key.tag("segment", &[&stream.name(), header, digest]).to_le_bytes()
        };
        match payload {
            [] => tag(&[0; 8]),
            _ if by_aegis => {
                // As a MAC, AEGIS may be used many times with one nonce. Its result is not even sent.
                let mut mac = Aegis128X4Mac::<16>::new(&self.aegis_key);
                mac.update(payload);
                tag(&mac.finalize())
            }
            _ => tag(&HighwayHasher::new(highway::Key(self.highway_key))
                .hash64(payload)
                .to_le_bytes()),
        }
    }

    /// The tag of a train's head, whose `fields` include the cargo's digest.
    pub fn train_head(&self, stream: Salted, fields: &[u8]) -> [u8; TAG_BYTES] {
        self.key
            .tag("train head", &[&stream.name(), &stream.source.to_le_bytes(), fields])
            .to_le_bytes()
    }

    /// The tag of an acknowledgement's copy.
    pub fn ack_copy(&self, fields: &[u8]) -> [u8; TAG_BYTES] {
        self.key.tag("ack copy", &[fields]).to_le_bytes()
    }

    /// The tag of an acknowledgement of `stream`.
    pub fn ack(&self, stream: Salted, fields: &[u8]) -> [u8; TAG_BYTES] {
        let parts = [&stream.name()[..], fields];
        self.key.tag("ack", &parts).to_le_bytes()
    }
}

#[test]
#[should_panic(expected = "it is forgotten")]
fn known_issue_trains_that_are_five_restarts_old_count_as_forged() {
    let mut signer = Signer::new(Key([1; 16]));
    (1..=5).for_each(|salt| signer.add_former_salt(0, salt));
    let mut streams = signer.formerly_salted(StreamId { source: 0, destination: 1, id: 1 });
    assert!(streams.any(|it| it.source == 1), "it is forgotten");
}
