//! The NICs as NCCL is shown them: one device each, from which it plans its rings.

use std::ffi::CString;
use std::io::{Error, ErrorKind, Result};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use graywire::connections::pci::{self, Distance, Place};

/// What NCCL's own socket transport takes an interface for if the kernel does not say.
const DEFAULT_MBITS: i32 = 10_000;

pub struct Device {
    pub name: CString,
    pub pci_path: Option<CString>,
    pub mbits: i32,
    place: Place,
}

/// A NIC has the speed of the fastest of its model, or if none of those is up, of the fastest of all.
/// NCCL plans once, and for the job's worst server, so a link that was down or had trained low at the
/// start would cost the whole job a ring until its end.
pub fn describe(classes: &Path, interfaces: &[String]) -> Vec<Device> {
    let speed = |name: &String| {
        let text = pci::read(&classes.join("net").join(name).join("speed"))?;
        text.parse::<i32>().ok().filter(|&mbits| mbits > 0)
    };
    let found = Vec::from_iter(interfaces.iter().map(|it| (it, Place::of(classes, it), speed(it))));
    let fastest = found.iter().filter_map(|it| it.2).max().unwrap_or(DEFAULT_MBITS);
    let text = |bytes: &[u8]| CString::new(bytes).unwrap_or_default();
    let device = |(name, place, _): &(&String, Place, _)| Device {
        name: text(name.as_bytes()),
        pci_path: place.path.as_ref().map(|it| text(it.as_os_str().as_bytes())),
        mbits: (found.iter().filter(|it| it.1.model() == place.model()))
            .filter_map(|it| it.2)
            .max()
            .unwrap_or(fastest),
        place: place.clone(),
    };
    found.iter().map(device).collect()
}

/// For when NICs write to GPUs' memory. NCCL's protocol LL128 needs each 128 bytes to land whole,
/// which a processor on their way does not promise. NCCL allows it where a GPU's own NIC is near, and
/// cannot know that a message has taken another. `protocols` is `NCCL_PROTO`.
pub fn check_detours(devices: &[Device], protocols: Option<&str>) -> Result<()> {
    let is_near = |it: &Device| it.place.distance(&devices[0].place) == Distance::SameSwitch;
    if devices.iter().skip(1).all(is_near) || protocols.is_some_and(rules_out_ll128) {
        return Ok(());
    }
    let problem = "GRAYWIRE_GPU_DIRECT needs NCCL_PROTO=^LL128 on this machine: a message that \
        leaves a faulty NIC may cross a processor, and LL128 could then give wrong sums";
    Err(Error::new(ErrorKind::InvalidInput, problem))
}

/// The value is a list for all collectives, and then perhaps others, as in `^LL128;allreduce:Simple`.
fn rules_out_ll128(protocols: &str) -> bool {
    let is_without = |list: &str| {
        let (is_excluded, list) = list.strip_prefix('^').map_or((false, list), |it| (true, it));
        list.split(',').any(|it| it.eq_ignore_ascii_case("LL128")) == is_excluded
    };
    let lists = || protocols.split(';').filter(|it| !it.is_empty());
    lists().next().is_some_and(|it| !it.contains(':'))
        && lists().all(|it| it.split(':').take(2).last().is_some_and(is_without))
}

#[cfg(test)]
pub mod tests {
    use std::fmt::Display;
    use std::fs;

    use super::*;

    pub struct Sysfs(tempfile::TempDir);

    impl Sysfs {
        pub fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        pub fn classes(&self) -> &Path {
            self.0.path()
        }

        fn place(&self, name: &str) -> std::path::PathBuf {
            let path = self.classes().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            path
        }

        pub fn write(&self, name: &str, value: impl Display) {
            fs::write(self.place(name), format!("{value}\n")).unwrap();
        }

        pub fn link(&self, name: &str, to: &str) {
            fs::create_dir_all(self.classes().join(to)).unwrap();
            std::os::unix::fs::symlink(self.classes().join(to), self.place(name)).unwrap();
        }
    }

    /// `a` and `b` share a switch, and `c` their processor. `d` is of virtio, and `vlan` is on `c`.
    fn devices(names: &str) -> Vec<Device> {
        let sysfs = Sysfs::new();
        for (name, function, processor, model, mbits) in [
            ("a", "pci0000:10/0000:10:01.0/0000:11:00.0/0000:12:00.0/0000:13:00.0", 0, 1, 400_000),
            ("b", "pci0000:10/0000:10:01.0/0000:11:00.0/0000:12:01.0/0000:14:00.0", 0, 1, -1),
            ("c", "pci0000:10/0000:10:02.0/0000:1a:00.1", 0, 1, 100_000),
            ("d", "pci0000:80/0000:80:03.0", 1, 2, 25_000),
        ] {
            let child = if name == "d" { "/virtio0" } else { "" };
            sysfs.link(&format!("net/{name}/device"), &format!("{function}{child}"));
            sysfs.write(&format!("{function}/numa_node"), processor);
            sysfs.write(&format!("{function}/device"), model);
            sysfs.write(&format!("net/{name}/speed"), mbits);
        }
        sysfs.link("net/vlan/lower_c", "net/c");
        describe(sysfs.classes(), &Vec::from_iter(names.split(' ').map(Into::into)))
    }

    #[test]
    fn each_nic_has_its_own_place_and_its_models_speed() {
        let devices = devices("a b c d vlan gone");
        let function = |it: &Device| {
            it.pci_path
                .as_ref()
                .map_or("", |it| it.to_str().unwrap())
                .rsplit('/')
                .next()
                .unwrap()
                .to_owned()
        };
        assert_eq!(
            Vec::from_iter(devices.iter().map(function)),
            ["0000:13:00.0", "0000:14:00.0", "0000:1a:00.1", "0000:80:03.0", "0000:1a:00.1", ""]
        );
        let speeds = Vec::from_iter(devices.iter().map(|it| it.mbits / 1000));
        assert_eq!(speeds, [400, 400, 400, 25, 400, 400]);
        let distances = devices[1..].iter().map(|it| devices[0].place.distance(&it.place));
        use Distance::*;
        assert!(distances.eq([SameSwitch, SameProcessor, Far, SameProcessor, Far]));
    }

    #[test]
    fn ll128_must_be_ruled_out_wherever_a_detour_could_cross_a_processor() {
        for (names, is_safe) in [("a", true), ("a b", true), ("a b c", false), ("x y", false)] {
            assert_eq!(check_detours(&devices(names), None).is_ok(), is_safe, "{names}");
        }
        let is_safe = |protocols| check_detours(&devices("a c"), Some(protocols)).is_ok();
        for protocols in ["^LL128", "^ll,ll128", "Simple", "LL,Simple;allreduce:^LL128;"] {
            assert!(is_safe(protocols), "{protocols}");
        }
        for protocols in
            [";", "^LL", "LL128", "allreduce:Simple", "^LL128;allgather:^LL", "^ LL128"]
        {
            assert!(!is_safe(protocols), "{protocols}");
        }
    }
}
