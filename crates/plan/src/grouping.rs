//! Joins and splits leaf groups, so that none is much too small or too large for a level of trees.

/// The most servers that one owner hears from within a group; larger groups are split.
pub(crate) const LARGEST_GROUP: usize = 64;

/// The servers of each group in the order of its sum, and those of them that may own chunks.
pub(crate) struct Groups {
    pub members: Vec<Vec<u32>>,
    pub owners: Vec<Vec<u32>>,
}

impl Groups {
    /// Keeps the `busy` servers, which ascend, from owning anything. Groups with different counts
    /// of owners would cut each other's pieces, and the group with fewest would set the pace. So all get as many, and
    /// about as many members, for which a few servers change groups.
    pub fn new(groups: Vec<Vec<u32>>, busy: &[u32]) -> Self {
        let is_able = |server: &&u32| busy.binary_search(server).is_err();
        let servers = groups.iter().flatten();
        let each = servers.clone().filter(is_able).count() / groups.len().max(1);
        if busy.is_empty() || each == 0 {
            return Self { owners: groups.clone(), members: groups };
        }
        let own = |group: &Vec<u32>| group.iter().filter(is_able).take(each).copied().collect();
        let mut owners: Vec<Vec<u32>> = groups.iter().map(own).collect();
        let mut surplus = groups.iter().flat_map(|it| it.iter().filter(is_able).skip(each));
        for owners in &mut owners {
            owners.extend(surplus.by_ref().take(each - owners.len()));
        }
        let mut others =
            Vec::from_iter(surplus.chain(servers.clone().filter(|it| !is_able(it))).copied());
        let (mut members, most) = (owners.clone(), servers.count().div_ceil(groups.len()));
        let mut strays = Vec::new();
        others.sort_unstable();
        for (members, group) in members.iter_mut().zip(&groups) {
            for &server in group.iter().filter(|it| others.binary_search(it).is_ok()) {
                if members.len() < most { members.push(server) } else { strays.push(server) }
            }
        }
        for members in &mut members {
            members.extend(strays.drain(..strays.len().min(most - members.len())));
        }
        Self { members, owners }
    }
}

/// Joins a very short last group to the one before. Alone it would be the root of far more than its
/// share, and a root receives more than it sends when partial sums are wide.
pub(crate) fn absorb_short_group(groups: &mut Vec<Vec<u32>>) {
    if let [.., before, last] = &mut groups[..]
        && last.len() * 2 <= before.len()
    {
        before.append(last);
        groups.pop();
    }
}

/// Splits a group that is too large.
pub(crate) fn split(group: &[u32]) -> Vec<Vec<u32>> {
    if group.len() <= LARGEST_GROUP { vec![group.to_vec()] } else { square(group) }
}

/// About as many groups as each then has servers.
pub(crate) fn square(servers: &[u32]) -> Vec<Vec<u32>> {
    servers.chunks(servers.len().div_ceil(servers.len().isqrt())).map(<[u32]>::to_vec).collect()
}
