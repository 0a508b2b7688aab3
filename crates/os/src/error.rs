//! Calls and start-up fail with the one type, which the engine defines.

pub use graywire_engine::Error;

/// Says what start-up was doing when something refused.
pub trait During<T> {
    fn during(self, doing: &str) -> Result<T, Error>;
}

impl<T, E: std::fmt::Display> During<T> for Result<T, E> {
    fn during(self, doing: &str) -> Result<T, Error> {
        self.map_err(|error| Error::Start(format!("{doing}: {error}")))
    }
}
