//! How much of its bandwidth each server can use.
//!
//! Traffic keeps to rails, so a link is of no use toward the servers that have lost its rail. If they
//! are a share `p` of a server's peers, its other links must carry that share of its traffic, and so it
//! has at most `1 / p` times their bandwidth. That binds only where many have lost the same rail.

use std::collections::BTreeMap;

use crate::DegradedServer;
use crate::balance::census;

/// What a server has left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Links {
    permille: usize,
    rails_out: u64,
}

/// The thousandths for each of so many `servers`.
pub(crate) fn usable_permille(servers: u32, degraded: &[DegradedServer]) -> Vec<u16> {
    let mut all = vec![Links { permille: 1000, rails_out: 0 }; servers as usize];
    for it in degraded.iter().filter(|it| it.server < servers) {
        let permille = it.permille.min(1000).into();
        all[it.server as usize] = Links { permille, rails_out: it.rails_out };
    }
    let kinds = census(all.iter().copied());
    let limit = |own: Links, other: Links| {
        let useless = Some(other.rails_out & !own.rails_out).filter(|&it| it != 0)?;
        let [rails, of] = [useless, other.rails_out].map(|it| it.count_ones() as usize);
        let shared = own.permille.saturating_sub((1000 - other.permille) * rails / of);
        let peers = kinds.iter().filter(|it| it.0.rails_out & useless == useless).map(|it| it.1);
        // Servers that share no rail reach each other across rails, or through a third.
        (shared > 0).then(|| shared * (all.len() - 1) / peers.sum::<usize>())
    };
    let usable =
        |own: Links| kinds.iter().filter_map(|it| limit(own, it.0)).fold(own.permille, usize::min);
    let usable = BTreeMap::from_iter(kinds.iter().map(|it| (it.0, usable(it.0) as u16)));
    all.iter().map(|it| usable[it]).collect()
}

#[test]
fn a_link_counts_for_less_only_once_most_of_its_rail_is_out() {
    let first_and_last = |permille, lacking, servers| {
        let lacks = |server| DegradedServer { server, permille, channels_out: 0, rails_out: 1 };
        let usable = usable_permille(servers, &Vec::from_iter((0..lacking).map(lacks)));
        [usable[0], usable[usable.len() - 1]]
    };
    assert_eq!(first_and_last(500, 4, 5), [500, 500]);
    assert_eq!(first_and_last(500, 3, 5), [500, 666]);
    assert_eq!(first_and_last(500, 2, 5), [500, 1000]);
    assert_eq!(first_and_last(875, 32, 512), [875, 1000]);
}
