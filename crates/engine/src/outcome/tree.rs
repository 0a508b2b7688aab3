//! The tree that votes go up and commits come down.

use graywire_plan::{Layout, Member};

/// The most servers under one server. Two levels reach 1,057 servers, and three reach 33,825.
const MOST_FAN_OUT: u32 = 32;

/// One member's place in the tree that votes climb: each server's first member speaks for it, and
/// member 0 is the root.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    /// Where its votes go, unless it is the root.
    pub parent: Option<Member>,
    /// Whose votes it waits for.
    pub children: Vec<Member>,
}

impl Tree {
    /// `member`'s place.
    pub fn new(layout: &Layout, member: Member) -> Self {
        let speaker = |server: u32| layout.members_of(server)[0];
        let server = layout.server_of(member);
        if member != speaker(server) {
            return Self { parent: Some(speaker(server)), children: Vec::new() };
        }
        // Where two levels are needed, they share the messages evenly.
        let fan_out = match layout.servers() - 1 {
            ..=MOST_FAN_OUT => MOST_FAN_OUT,
            others => (others.isqrt() + 1).min(MOST_FAN_OUT),
        };
        let first_child = server * fan_out + 1;
        let remote = (first_child..layout.servers().min(first_child + fan_out)).map(speaker);
        Self {
            parent: server.checked_sub(1).map(|before| speaker(before / fan_out)),
            children: remote.chain(layout.members_of(server)[1..].iter().copied()).collect(),
        }
    }

    /// The parent and the children.
    pub fn neighbours(&self) -> impl Iterator<Item = Member> {
        self.parent.into_iter().chain(self.children.iter().copied())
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
