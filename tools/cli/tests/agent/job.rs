//! Two ranks on one host with two links, and which links each has left.

use graywire::{Communicator, Settings};

use crate::machine::Machine;

pub struct Job {
    /// Rank `n` owns link `n`.
    pub ranks: Vec<Communicator>,
}

impl Job {
    /// A host and its switch, joined by `e0` and `e1`.
    pub fn network() -> [Machine; 2] {
        let [host, switch] = crate::pair();
        host.connect("e1", &switch, "e1");
        host.shell("ip address add 10.9.1.1/24 dev e1");
        [host, switch]
    }

    pub fn start(host: &Machine) -> Self {
        let key = graywire::fresh_key().ok();
        let join = |rank| {
            let (master, interfaces) = ("10.9.0.1".into(), vec!["e0".into(), "e1".into()]);
            let settings = Settings {
                key,
                master,
                interfaces,
                launch: Some("test".into()),
                ..Settings::new(rank, 2)
            };
            host.within(|| Communicator::connect(settings).unwrap())
        };
        std::thread::scope(|scope| {
            let ranks = [0, 1].map(|rank| scope.spawn(move || join(rank)));
            Self { ranks: ranks.map(|it| it.join().unwrap()).into() }
        })
    }

    /// Whether every rank avoids just these.
    pub fn has_left(&self, links: &[u32]) -> bool {
        self.ranks.iter().all(|world| world.snapshot().unwrap().excluded == links)
    }
}
