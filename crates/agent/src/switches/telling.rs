//! What the log, the hook and the metrics say of the watched switches.

use graywire_exporter::label;
use graywire_gnmi::{Ground, Neighbour, Topic};

use super::{Link, Switches};
use crate::metrics::Exposition;
use crate::standing::Standing;
use crate::watched::{fields_of, log_fields, name_of};
use crate::{Evidence, log};

impl Switches {
    /// The switch and the port, then the neighbour and its interface if they are known.
    fn names(&self, place: usize) -> Vec<(&'static str, String)> {
        let (port, link) = (&self.rack.ports()[place], &self.links[place]);
        let switch = &self.rack.settings().switches[port.switch];
        let mut names = vec![("switch", switch.name.clone()), ("port", port.name.clone())];
        if let Some(Neighbour { name, interface, .. }) = port.neighbour.clone() {
            let interface = link.interface.clone().unwrap_or(interface);
            names.extend([("neighbour", name), ("neighbour_interface", interface)]);
        }
        names
    }

    pub(super) fn tell_of_stream(&mut self, switch: usize, topic: Topic, failure: Option<String>) {
        let (name, path) = (&self.rack.settings().switches[switch].name, topic.path());
        if topic == Topic::Counters {
            self.streaming[switch] = failure.is_none();
        }
        let loss = match topic {
            Topic::Counters => "none of its links is judged",
            Topic::Ethernet => "only the interfaces' own counts of errors are used",
            Topic::Lldp => "only the port map says what is on its ports",
        };
        if let Some(why) = failure {
            return log(format_args!("{name}: cannot follow /{path}, so {loss}: {why}"));
        }
        log(format_args!("{name}: following /{path}"));
        for port in self.rack.missing_ports(switch).filter(|_| topic == Topic::Counters) {
            log(format_args!("{name}: the port map names {port}, but the switch has no such port"));
        }
    }

    pub(super) fn tell_of_neighbour(&self, place: usize) {
        if let [(_, switch), (_, port), (_, far), (_, interface)] = &self.names(place)[..] {
            log(format_args!("{switch} {port}: linked to {far} {interface}"));
        }
    }

    pub(super) fn tell_of_absence(&self, place: usize) {
        if let [(_, switch), (_, port), (_, far), (_, interface)] = &self.names(place)[..] {
            log(format_args!(
                "{switch} {port}: no agent with this key answers for {far} {interface}, so only \
                 frame errors are watched, and no job is told"
            ));
        }
    }

    pub(super) fn tell_of_rival(&self, place: usize) {
        let Some(rival) = self.links[place].rival else { return };
        if let [(_, switch), (_, port), (_, far), (_, interface)] = &self.names(place)[..]
            && let [(_, other_switch), (_, other_port), ..] = &self.names(rival)[..]
        {
            log(format_args!(
                "{switch} {port}: no job is told of its verdict, since {other_switch} {other_port} \
                 also claims {far} {interface}; a port map would say which is right"
            ));
        }
    }

    pub(super) fn tell_of_verdict(&self, place: usize) {
        let verdict = self.links[place].told;
        let standing = if verdict.is_some() { Standing::Sick } else { Standing::Fit };
        let mut fields = self.names(place);
        fields.extend(fields_of(Some(standing), verdict.map(|(it, ground)| (it, ground.into()))));
        log_fields(&fields);
        if let Some(hook) = &self.hook {
            hook.call(fields);
        }
    }

    pub(super) fn metrics(&self) -> String {
        type Metric = (&'static str, &'static str, fn(&Link) -> f64);
        const OF_LINKS: [Metric; 4] = [
            ("port_sick", "1 while there is a verdict against a switch's port.", |it| {
                it.told.is_some().into()
            }),
            ("port_loss_ratio", "The share of frames lost, according to that verdict.", |it| {
                it.told.map_or(0.0, |(fault, _)| f64::from(fault.loss_ppm) / 1e6)
            }),
            ("port_verdicts_total", "Times that the port was found faulty.", |it| {
                it.verdicts as f64
            }),
            ("port_host_answers", "1 if a host's agent answers for the port's other end.", |it| {
                it.interface.is_some().into()
            }),
        ];
        let labels = |place| {
            let each: Vec<_> = self.names(place).iter().map(|it| label(it.0, &it.1)).collect();
            each.join(",")
        };
        let mut text = Exposition::default();
        let switches = self.rack.settings().switches.iter().zip(&self.streaming);
        let samples = switches.map(|(it, &is_up)| (label("switch", &it.name), is_up.into()));
        text.family("switch_up", "1 while a switch streams its counters by gNMI.", samples);
        for (name, help, value) in OF_LINKS {
            let links = self.links.iter().enumerate();
            text.family(name, help, links.map(|(place, it)| (labels(place), value(it))));
        }
        let samples = self.rack.ports().iter().enumerate().flat_map(|(place, port)| {
            [Ground::Errors, Ground::Counters].map(|ground| {
                let count = label("count", &name_of(Evidence::from(ground)));
                (format!("{},{count}", labels(place)), port.lost(ground) as f64)
            })
        });
        text.family("port_lost_frames_total", "Frames that were taken for lost.", samples);
        text.0
    }
}
