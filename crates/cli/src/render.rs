//! `graywire render`.

use std::path::PathBuf;

use clap::Args;

use crate::Failure;
use crate::options::Pictures;

#[derive(Args)]
pub struct Render {
    /// What `--report` wrote
    #[arg(value_name = "REPORT.json")]
    report: PathBuf,
    #[command(flatten)]
    pictures: Pictures,
}

impl Render {
    pub fn execute(self) -> Result<u8, Failure> {
        let path = &self.report;
        let text = std::fs::read_to_string(path).map_err(Failure::file(path))?;
        let report = serde_json::from_str(&text).map_err(Failure::file(path))?;
        crate::say(&report);
        self.pictures.write(&report).map(|()| 0)
    }
}
