//! Runs every port's tick, within the budget, and on several threads while many ports are in doubt.

use std::sync::Mutex;
use std::thread;

use super::Daemon;
use crate::Spending;
use crate::process::thread_time;

impl Daemon {
    /// Returns how many threads the ports need.
    pub(super) fn share_probes(&mut self) -> usize {
        self.budget.share(self.ports.iter().map(|it| &it.port), &mut self.port_config)
    }

    pub(super) fn tick_ports(&mut self) {
        let before = std::mem::replace(&mut self.used, thread_time());
        let mut spent = Spending { time: self.used.saturating_sub(before), ..Spending::default() };
        for watched in &mut self.ports {
            let Spending { time, probing, probes } = std::mem::take(&mut watched.handles.spending);
            spent.time += time;
            spent.probing += probing;
            spent.probes += probes;
        }
        self.budget.tick(spent);
        let threads = self.share_probes();

        let ports = self.ports.iter().map(|it| &it.port);
        let each = Vec::from_iter(ports.clone().map(|it| it.liveness(ports.clone())));
        let waiting = Mutex::new(self.ports.iter_mut().zip(each));
        let (machine, config) = (&self.machine, &self.port_config);
        // A port's probes and its query leave by one thread, and so keep their order.
        let work = |is_helper: bool| {
            while let Some((watched, liveness)) = waiting.lock().ok().and_then(|mut it| it.next()) {
                let (submitted, began) = (watched.submitted(), is_helper.then(thread_time));
                let (port, mut device) = watched.split(machine);
                port.tick(&mut device, liveness, submitted, config);
                if let Some(began) = began {
                    watched.handles.spending.time += thread_time().saturating_sub(began);
                }
            }
        };
        thread::scope(|scope| {
            for _ in 1..threads {
                // If it cannot start, the others do its work.
                let _ = thread::Builder::new().spawn_scoped(scope, || work(true));
            }
            work(false);
        });
    }
}
