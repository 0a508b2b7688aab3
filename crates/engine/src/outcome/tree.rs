//! The tree that votes go up and commits come down.

use graywire_plan::{Layout, Member};

/// The most servers under one server. Two levels reach 1,057 servers, and three reach 33,825.
const MOST_FAN_OUT: u32 = 32;

/// The most members that decide. The messages of every call, and of every failure, grow with its square.
const MOST_DECIDERS: u32 = 9;

/// One member's place in the tree that votes climb: each server's first member speaks for it, and
/// member 0 is the root.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    /// Where its votes go, unless it is the root.
    pub parent: Option<Member>,
    /// Whose votes it waits for.
    pub children: Box<[Member]>,
    /// Those that share the root's decisions. Of two members, the second witness is the root itself.
    pub witnesses: Box<[Member]>,
    /// Whether one loss takes both the root and the second witness, so that the first needs an arbiter.
    pub has_two_sides: bool,
}

impl Tree {
    /// `member`'s place.
    pub fn new(layout: &Layout, member: Member) -> Self {
        // Where two levels are needed, they share the messages evenly.
        let fan_out = match layout.servers() - 1 {
            ..=MOST_FAN_OUT => MOST_FAN_OUT,
            others => (others.isqrt() + 1).min(MOST_FAN_OUT),
        };
        Self::with_fan_out(layout, member, fan_out)
    }

    /// `member`'s place, if a server has at most `fan_out` servers under it.
    pub(crate) fn with_fan_out(layout: &Layout, member: Member, fan_out: u32) -> Self {
        let speaker = |server: u32| layout.members_of(server)[0];
        let server = layout.server_of(member);
        let witnesses = many_witnesses(layout)
            .or_else(|| two_witnesses(layout).map(Box::from))
            .unwrap_or_default();
        let has_two_sides =
            layout.size() == 2 || layout.servers() == 2 && layout.members_of(0).len() > 1;
        if member != speaker(server) {
            return Self {
                parent: Some(speaker(server)),
                children: Box::default(),
                witnesses,
                has_two_sides,
            };
        }
        let first_child = server * fan_out + 1;
        let remote = (first_child..layout.servers().min(first_child + fan_out)).map(speaker);
        Self {
            parent: server.checked_sub(1).map(|before| speaker(before / fan_out)),
            children: remote.chain(layout.members_of(server)[1..].iter().copied()).collect(),
            witnesses,
            has_two_sides,
        }
    }

    /// Whether calls are settled by most of the deciders, as they are unless there are only two sides, or one member.
    pub fn needs_majority(&self) -> bool {
        !self.witnesses.is_empty() && !self.has_two_sides
    }

    /// The witnesses, if there are just two, so that the root and either are a majority.
    pub fn pair(&self) -> Option<[Member; 2]> {
        self.witnesses[..].try_into().ok()
    }

    /// The witnesses other than the root.
    pub fn seconds(&self) -> impl Iterator<Item = Member> {
        self.witnesses.iter().copied().filter(|&it| it != 0)
    }

    /// The witnesses that vote for no call before they know that the root has made it: the middle one and the last.
    pub fn awaiting_root(&self) -> impl Iterator<Item = Member> {
        let halves = self.witnesses.chunks(self.witnesses.len().div_ceil(2).max(1));
        halves.filter_map(|it| it.last().copied()).filter(|&it| it != 0)
    }

    /// The root and the witnesses.
    pub fn deciders(&self) -> impl Iterator<Item = Member> {
        [0].into_iter().chain(self.seconds())
    }

    /// The parent and the children.
    pub fn neighbours(&self) -> impl Iterator<Item = Member> {
        self.parent.into_iter().chain(self.children.iter().copied())
    }
}

/// One on each of as many servers as may decide, if five do, or else four on a lone server.
fn many_witnesses(layout: &Layout) -> Option<Box<[Member]>> {
    match layout.servers() {
        1 => (layout.size() >= 5).then(|| (1..5).collect()),
        servers @ 5.. => {
            let count = (servers.min(MOST_DECIDERS) - 1) / 2 * 2;
            let speaker = |it| layout.members_of(it * (servers - 1) / count)[0];
            Some((1..=count).map(speaker).collect())
        }
        _ => None,
    }
}

/// As unlikely to be lost together with the root, or with each other, as its children can be.
fn two_witnesses(layout: &Layout) -> Option<[Member; 2]> {
    match layout.servers() - 1 {
        _ if layout.size() < 3 => (layout.size() == 2).then_some([1, 0]),
        0 => Some([1, 2]),
        1 => {
            let (near, far) = (layout.members_of(0), layout.members_of(1));
            Some([far[0], *near[1..].last().or(far.get(1))?])
        }
        last => Some([last / 2, last].map(|server| layout.members_of(server)[0])),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_levels_share_the_servers_evenly() {
        for (servers, most_children) in [(34, 6), (64, 8), (128, 12), (512, 23), (1057, 32)] {
            let tree = |member| Tree::new(&Layout::uniform(servers, 1, 8), member);
            let children = tree(0).children;
            let further = children.iter().map(|&child| tree(child).children.len());
            assert_eq!(further.clone().chain([children.len()]).max(), Some(most_children));
            assert_eq!(1 + children.len() + further.sum::<usize>(), servers as usize);
        }
    }
}
