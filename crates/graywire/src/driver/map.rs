//! Where the job's ranks and NICs are, from the emulated fabric or from the ranks' meeting.

use std::net::SocketAddr;
use std::sync::Arc;

use graywire_engine::{Network, NicMap};
use graywire_join::Contact;
use graywire_join::cores::threads_for;
use graywire_join::directory::Directory;
use graywire_join::membership::{JobMembership, RankInfo};
use graywire_net::Destination;
use graywire_plan::Layout;
use graywire_wire::Rank;

use crate::{Attachment, Error};

/// What a rank knows of the job.
pub struct Map {
    pub nics: Arc<NicMap>,
    pub network: Network,
    pub route: Destination,
    /// One for each worker.
    pub worker_routes: Vec<Destination>,
    /// How many threads run those and the engine.
    pub threads: usize,
    pub datagram_bytes: usize,
    /// Whether each rank of this machine can have a core to poll on.
    pub may_poll: bool,
    /// Whether this host poses as several servers.
    pub is_posing: bool,
    /// It is empty on the emulated fabric.
    pub directory: Directory,
}

impl Map {
    pub fn of_fabric(
        attachment: Option<Attachment>,
        rank_info: &RankInfo,
        rank: Rank,
    ) -> Result<Self, Error> {
        let (attachment, fabric) = attachment
            .and_then(|it| Some((it, it.network.fabric?)))
            .ok_or(Error::Settings("the fabric has no topology".into()))?;
        let layout = Layout::uniform(fabric.servers, fabric.nics, fabric.servers_per_leaf);
        Ok(Self {
            nics: Arc::new(NicMap::one_each(Arc::new(layout))),
            network: attachment.network,
            route: Destination::Leaf(attachment.leaf, fabric.attachment(rank).0, attachment.port),
            worker_routes: Vec::new(),
            threads: 1,
            datagram_bytes: rank_info.datagram_bytes,
            // The emulator needs the cores more, and its links take milliseconds.
            may_poll: false,
            is_posing: true,
            directory: Directory::default(),
        })
    }

    pub fn of_membership(
        membership: &JobMembership,
        (rank, rank_info): (Rank, &RankInfo),
        is_posing: bool,
    ) -> Self {
        let (cores, sharers) = (rank_info.cores, membership.ranks_beside(rank));
        let own_threads = cores.threads(rank_info.threads, sharers);
        let nics = Arc::new(membership.map());
        let route = |sockets_of: &dyn Fn(&Contact) -> Vec<SocketAddr>| {
            let mut addresses = vec![SocketAddr::from(([0; 4], 0)); nics.endpoints() as usize];
            for (rank, contact) in (0..).zip(membership.contacts()) {
                for (&endpoint, address) in nics.endpoints_of(rank).iter().zip(sockets_of(contact))
                {
                    addresses[endpoint as usize] = address;
                }
            }
            Destination::Direct(addresses)
        };
        let worker_route = |worker| route(&|it| it.worker_addresses(worker));
        Self {
            route: route(&|it| it.nics.clone()),
            worker_routes: (0..membership.workers()).map(worker_route).collect(),
            threads: threads_for(1 + membership.workers(), own_threads),
            nics,
            network: membership.network(),
            is_posing,
            directory: Directory::of(membership),
            datagram_bytes: membership.datagram_bytes,
            may_poll: sharers <= cores.count,
        }
    }
}
