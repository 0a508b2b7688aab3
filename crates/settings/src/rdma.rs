//! How packets are marked for a fabric that carries RDMA, and how much memory its NICs are given.

use graywire_engine::CarrierKind;
use graywire_os::Error;
use graywire_rdma::LEAST_ARENA_BYTES;

use super::variables::Variables;

const MOST_SERVICE_LEVEL: u8 = 15;
/// One terabyte, which is all of a rank's heap.
const MOST_MIB: u32 = 1 << 20;

/// The settings of [`CarrierKind::Verbs`]. Only the traffic class applies to other carriers too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RdmaSettings {
    /// The IP header's traffic class, DSCP and ECN together, of RoCE's packets and of UDP's. So
    /// probes wait in the same queues as the payload, and meet the same losses.
    pub traffic_class: u8,
    /// InfiniBand's service level.
    pub service_level: u8,
    /// The index of InfiniBand's partition key.
    pub pkey_index: u16,
    /// How much of its heap a rank registers with its NICs. Payload beyond that costs a copy.
    pub registered_mib: u32,
    /// Lets NCCL's plugin move messages between GPUs' memories, which spares each a trip through the
    /// host's. It is off because it has met no hardware. Turn it on to try it on a trusted fabric,
    /// once `graywire doctor` has passed. See `journal/plugin-over-verbs.md`.
    pub gpu_direct: bool,
    /// Whether NCCL's plugin lets PCIe reorder what a NIC writes to NCCL's buffers, as NCCL does.
    pub relaxed_ordering: bool,
}

impl Default for RdmaSettings {
    fn default() -> Self {
        Self {
            traffic_class: 0,
            service_level: 0,
            pkey_index: 0,
            registered_mib: 256,
            gpu_direct: false,
            relaxed_ordering: true,
        }
    }
}

impl RdmaSettings {
    /// NCCL's names are of its RDMA traffic, so they count only for the verbs carrier.
    pub(super) fn read(env: &Variables<'_>, carrier: CarrierKind) -> Result<Self, Error> {
        let number = |own: &str, nccl: &str, most: u16| {
            // NCCL takes these for no value.
            let is_value = |it: String| it != "-1" && !it.eq_ignore_ascii_case("AUTO");
            let is_set = carrier == CarrierKind::Verbs && env.text(nccl).is_some_and(is_value);
            let name = if env.text(own).is_none() && is_set { nccl } else { own };
            env.text(name).map_or(Ok(0), |text| read_number(name, &text, most))
        };
        let most_level = MOST_SERVICE_LEVEL.into();
        Ok(Self {
            traffic_class: number("GRAYWIRE_TRAFFIC_CLASS", "NCCL_IB_TC", u8::MAX.into())? as u8,
            service_level: number("GRAYWIRE_SERVICE_LEVEL", "NCCL_IB_SL", most_level)? as u8,
            pkey_index: number("GRAYWIRE_PKEY_INDEX", "NCCL_IB_PKEY", u16::MAX)?,
            registered_mib: (env.get("GRAYWIRE_REGISTERED_MIB")?)
                .unwrap_or(Self::default().registered_mib),
            gpu_direct: env.get("GRAYWIRE_GPU_DIRECT")?.unwrap_or_default(),
            relaxed_ordering: env.text("NCCL_IB_PCI_RELAXED_ORDERING").is_none_or(|it| it != "0"),
        })
    }

    pub(super) fn to_env(self) -> [(String, String); 5] {
        [
            ("GRAYWIRE_TRAFFIC_CLASS", self.traffic_class.to_string()),
            ("GRAYWIRE_SERVICE_LEVEL", self.service_level.to_string()),
            ("GRAYWIRE_PKEY_INDEX", self.pkey_index.to_string()),
            ("GRAYWIRE_REGISTERED_MIB", self.registered_mib.to_string()),
            ("GRAYWIRE_GPU_DIRECT", self.gpu_direct.to_string()),
        ]
        .map(|(name, value)| (name.into(), value))
    }

    /// What is wrong with them, if anything.
    pub(super) fn problem(self) -> Option<String> {
        let least_mib = (LEAST_ARENA_BYTES >> 20) as u32;
        if !(least_mib..=MOST_MIB).contains(&self.registered_mib) {
            Some(format!("GRAYWIRE_REGISTERED_MIB must be from {least_mib} to {MOST_MIB}"))
        } else {
            (self.service_level > MOST_SERVICE_LEVEL)
                .then(|| format!("the service level must be {MOST_SERVICE_LEVEL} at most"))
        }
    }

    #[doc(hidden)]
    pub fn registered_bytes(self) -> usize {
        (self.registered_mib as usize) << 20
    }
}

/// In decimal, or in hexadecimal after `0x`, as NCCL reads its own.
fn read_number(name: &str, text: &str, most: u16) -> Result<u16, Error> {
    let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |digits| (digits, 16));
    let number = u16::from_str_radix(digits, radix).ok().filter(|&number| number <= most);
    let problem = || format!("{name}={text}: it must be a whole number up to {most}");
    number.ok_or_else(|| Error::Settings(problem()))
}

#[cfg(test)]
mod tests {
    use crate::{RdmaSettings, Settings};

    fn read(variables: &str) -> Result<RdmaSettings, String> {
        let all = format!("RANK=0 WORLD_SIZE=1 {variables}");
        let find = |name: &str| {
            all.split(' ').find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into()))
        };
        Settings::from_lookup(find).map(|it| it.rdma).map_err(|error| error.to_string())
    }

    #[test]
    fn nccls_names_count_for_verbs_unless_graywires_are_set() {
        let (nccl, usual) =
            ("NCCL_IB_TC=0x6a NCCL_IB_SL=3 NCCL_IB_PKEY=1", RdmaSettings::default());
        let marked = RdmaSettings { traffic_class: 106, service_level: 3, pkey_index: 1, ..usual };
        assert_eq!(read(nccl), Ok(usual));
        assert_eq!(read(&format!("GRAYWIRE_CARRIER=verbs {nccl}")), Ok(marked));
        assert_eq!(
            read(&format!("GRAYWIRE_CARRIER=verbs GRAYWIRE_TRAFFIC_CLASS=0 {nccl}")),
            Ok(RdmaSettings { traffic_class: 0, ..marked })
        );
        assert_eq!(read("GRAYWIRE_CARRIER=verbs NCCL_IB_TC=-1"), Ok(usual));
        assert_eq!(read("GRAYWIRE_CARRIER=verbs NCCL_IB_TC=AUTO NCCL_IB_SL=auto"), Ok(usual));
    }

    #[test]
    fn says_what_would_be_right() {
        for (variables, advice) in [
            ("GRAYWIRE_CARRIER=rdma", "must be `udp` or `verbs`"),
            ("GRAYWIRE_TRAFFIC_CLASS=256", "must be a whole number up to 255"),
            ("GRAYWIRE_CARRIER=verbs NCCL_IB_SL=16", "NCCL_IB_SL=16: it must be"),
            ("GRAYWIRE_REGISTERED_MIB=1", "must be from 8 to"),
            ("GRAYWIRE_LIBFABRIC=verbs,trusted", "set GRAYWIRE_CARRIER=verbs"),
            ("GRAYWIRE_LIBFABRIC=verbs;ofi_rxm", "set GRAYWIRE_CARRIER=verbs"),
            ("GRAYWIRE_LIBFABRIC=tcp GRAYWIRE_CARRIER=verbs", "cannot be used with"),
        ] {
            let error = read(variables).unwrap_err();
            assert!(error.contains(advice), "{error}");
        }
    }
}
