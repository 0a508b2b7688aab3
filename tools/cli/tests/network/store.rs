//! A rank's way to the store.

use std::sync::Arc;
use std::time::Duration;

use graywire_store::{Access, Client, Server};

use crate::machine::{Machine, can_run};

/// As with NICs in one subnet, the routing table leads only to the dead one.
#[test]
fn the_store_is_dialled_from_another_nic_of_the_same_subnet() {
    if !can_run(&["nft"]) {
        return;
    }
    let machine = Machine::new();
    let rule = "type filter hook input priority 0; ip saddr 127.0.0.1 tcp dport 7000 drop";
    machine.shell(&format!("echo 'table inet faults {{ chain wire {{ {rule}; }}; }}' | nft -f -"));
    machine.within(|| {
        let (key, address) = (graywire::fresh_key().unwrap(), "127.0.0.1:7000");
        let _server = Server::start(address.parse().unwrap(), key, tempfile::tempfile().unwrap());
        let sources = Arc::new(|_| vec![[127, 0, 0, 1].into(), [127, 0, 0, 2].into()]);
        let client =
            Client::connect_from(address, Access::new(key), sources, Box::new(drop)).unwrap();
        client.claim("name", b"", Duration::from_secs(60)).unwrap();
    });
}
