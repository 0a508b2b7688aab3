//! The scenario files of earlier releases open whole.
//!
//! Each folder of `stored/` is named for a release, and has what its `demo --print`, `chaos --print`
//! and `campaign --tell` wrote, less the last one's comments, or a file that it shipped. Never edit them.

use std::path::{Path, PathBuf};

use graywire_scenario::{Options, Scenario};

fn entries(folder: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path())
}

/// The reader refuses any key that it does not take, so none is dropped.
#[test]
fn every_releases_files_are_read() {
    let releases = entries(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored"));
    let paths = Vec::from_iter(releases.flat_map(entries));
    assert!(paths.len() >= 13);
    for path in paths {
        println!("{}", path.display());
        let scenario = Scenario::load(&path, &Options::default()).unwrap();
        let file: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
        let topology = scenario.fabric.topology;
        let numbers = [
            (file.get("seed"), scenario.seed),
            (file["fabric"].get("servers"), topology.servers.into()),
            (file["fabric"].get("nics"), topology.nics.into()),
        ];
        for (written, read) in numbers {
            assert!(written.is_none_or(|it| it.as_integer() == Some(read as i64)), "{read}");
        }
        let events = file.get("event").map_or(0, |it| it.as_array().unwrap().len());
        assert_eq!(scenario.events.len(), events);
    }
}
