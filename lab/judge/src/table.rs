//! The report for a person: what broke, when it was found, what it cost, and each promise.

use std::fmt;

use graywire_scenario::Scale;

use crate::Report;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let done = self.steps.iter().filter(|step| step.ok > 0).map(|step| step.step + 1).max();
        writeln!(
            f,
            "{} ranks, {} steps{}. Without faults a step communicates for {:.1} ms (floor {:.1} ms).",
            self.ranks,
            done.unwrap_or(0),
            if self.simulated { " in virtual time" } else { "" },
            self.twin.comm_ms_p50,
            self.floor_ms,
        )?;
        if self.scale != Scale::FULL {
            let Scale { bytes, frames, stretch } = self.scale;
            writeln!(
                f,
                "This was a scale model: a byte of payload stood for {bytes}, and a frame for up to {frames}."
            )?;
            writeln!(
                f,
                "Buckets, pieces, delays and the wire time of headers were those of the original."
            )?;
            if stretch > 1 {
                writeln!(
                    f,
                    "Time advanced {stretch} link delays at once, and queues were as many times deeper."
                )?;
            }
        }
        if !self.finished {
            writeln!(f, "The job could not go on to its last step.")?;
        }
        if self.stalled {
            writeln!(f, "The job or its twin stood still, and no event explains that.")?;
        }
        if let Some(excuse) = self.why_no_evidence() {
            writeln!(f, "{excuse}")?;
        }
        self.write_faults(f)?;
        self.write_failures(f)?;
        writeln!(f)?;
        let rulings = self.rulings();
        let width = rulings.iter().map(|(_, it, _)| it.words().len()).max().unwrap_or(0);
        for (number, (name, ruling, why)) in (1..).zip(rulings) {
            writeln!(f, "P{number} {name:<9}{ruling:<width$}  {why}")?;
        }
        Ok(())
    }
}

impl Report {
    /// A sentence on why the run's ratios are no evidence, if they are not.
    pub fn why_no_evidence(&self) -> Option<String> {
        if self.machine_kept_up {
            let links_ms = self.twin.links_ms.filter(|_| self.twin.bound_by_processors)?;
            return Some(format!(
                "The twin was bound by processors: its links needed only {links_ms:.1} ms of its \
                 {:.1} ms, so ratios and seconds lost are no evidence.",
                self.twin.comm_ms_p50
            ));
        }
        let mut both = self.host_load;
        both += self.twin.host_load;
        let cause = match both.switches_behind {
            0 if !both.kept_up() => format!(
                "Other work on this machine took {:.0}% of the ranks' time",
                both.crowding.starved_percent()
            ),
            _ => "This machine fell behind the link rates".into(),
        };
        Some(cause + ", so times and ratios are no evidence.")
    }

    fn write_faults(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.faults.iter().map(|fault| format!("{} {}", fault.target, fault.kind));
        let Some(width) = names.clone().map(|name| name.len()).max() else {
            return Ok(());
        };
        let mut row = |name: &str, cells: [String; 8]| {
            write!(f, "\n{name:<width$}")?;
            cells.iter().try_for_each(|cell| write!(f, "{cell:>11}"))
        };
        let heads = [
            "onset",
            "dropped",
            "first loss",
            "detected",
            "rerouted",
            "comm ratio",
            "worst",
            "lost",
        ];
        row("fault", heads.map(String::from))?;
        let or_dash = |cell: Option<String>| cell.unwrap_or_else(|| "-".into());
        for (name, fault) in names.zip(&self.faults) {
            let cells = [
                format!("{:.2} s", fault.at_ms / 1e3),
                fault.frames_dropped.to_string(),
                or_dash(fault.first_loss_ms.map(|ms| format!("{ms:.1} ms"))),
                or_dash(fault.detected_ms.map(|ms| format!("{ms:.1} ms"))),
                or_dash(fault.rerouted_ms.map(|ms| format!("{ms:.1} ms"))),
                or_dash(fault.settled_comm_ratio.map(|ratio| format!("{ratio:.3}"))),
                or_dash(fault.worst_comm_ratio.map(|ratio| format!("{ratio:.3}"))),
                format!("{:.3} s", fault.seconds_lost),
            ];
            row(&name, cells)?;
        }
        writeln!(f)
    }

    fn write_failures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 6;
        let failures: Vec<_> =
            self.steps.iter().filter(|step| step.failed + step.fenced > 0).collect();
        if !failures.is_empty() {
            writeln!(f)?;
        }
        for step in failures.iter().take(SHOWN) {
            let cause = step.cause.as_ref().map_or(String::new(), |cause| format!(": {cause}"));
            writeln!(
                f,
                "step {} failed on {} ranks and fenced {}{cause}",
                step.step, step.failed, step.fenced
            )?;
        }
        if failures.len() > SHOWN {
            writeln!(f, "and {} more attempts did not succeed", failures.len() - SHOWN)?;
        }
        Ok(())
    }
}
