//! Where a link is, in the names that an operator knows.

use std::fmt;

use graywire::control::FarEnd;
use graywire_link::SwitchId;
use graywire_scenario::Link;
use serde::Serialize;

use crate::Survey;

/// Each part is given if it is known.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Place {
    pub host: Option<String>,
    pub interface: Option<String>,
    pub switch: Option<String>,
    pub port: Option<Port>,
}

#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum Port {
    Emulated(u32),
    Real(String),
}

impl Place {
    pub fn of(survey: &Survey, link: Link) -> Self {
        let mut place = Self::default();
        if let Link::Access(nic) = link
            && let Some(nic) = survey.overview.nics.get(nic as usize)
        {
            place.host = survey.hosts.get(&nic.server).cloned();
            let index = nic.interface as usize;
            let answered = survey.ranks.get(&nic.owner).map(|it| &it.answer);
            let listed = || Some(&survey.listed.get(&nic.owner)?.cards.get(index)?.name);
            place.interface = answered.map_or_else(listed, |it| it.interfaces.get(index)).cloned();
            let beside = || {
                let mut answers = survey.ranks.values().map(|it| &it.answer);
                answers.find(|it| survey.server_of(it.rank) == Some(nic.server))
            };
            let far_end =
                place.interface.as_ref().and_then(|it| answered.or_else(beside)?.far_ends.get(it));
            if let Some(FarEnd { switch, port }) = far_end.cloned() {
                (place.switch, place.port) = (Some(switch), Some(Port::Real(port)));
            }
        }
        if let Some((leaf, port)) = survey.overview.topology.map(|it| link.leaf_port(&it)) {
            place.switch = Some(SwitchId::Leaf(leaf).to_string());
            place.port = Some(Port::Emulated(port));
        }
        place
    }

    /// `HOST:INTERFACE`.
    pub fn near_name(&self) -> Option<String> {
        Some(format!("{}:{}", self.host.as_ref()?, self.interface.as_ref()?))
    }

    /// `SWITCH port PORT`.
    pub fn far_name(&self) -> Option<String> {
        Some(format!("{} port {}", self.switch.as_ref()?, self.port.as_ref()?))
    }

    /// Both of those, as far as they are known.
    pub fn in_words(&self) -> Option<String> {
        let ends = self.near_name().into_iter().chain(self.far_name());
        ends.reduce(|near, far| format!("{near}, {far}"))
    }

    /// Whether `name` is its `HOST:INTERFACE` or its `SWITCH:PORT`. A domain may be left out.
    pub fn is_called(&self, name: &str) -> bool {
        let Some((device, part)) = name.split_once(':') else { return false };
        let is_device = |known: &str| known == device || known.split('.').next() == Some(device);
        let port = self.port.as_ref().map(Port::to_string);
        [(&self.host, &self.interface), (&self.switch, &port)].iter().any(|(known, own)| {
            known.as_deref().is_some_and(is_device) && own.as_deref() == Some(part)
        })
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Emulated(number) => number.fmt(f),
            Self::Real(name) => name.fmt(f),
        }
    }
}
