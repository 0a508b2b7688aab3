//! How much a sound link may lose, and how much evidence shows that a link is sound.

/// A link that loses no more than this is left alone, and one that loses `EXCESS` more is not.
pub(crate) const TOLERATED: f32 = 0.001;
pub(crate) const EXCESS: f32 = 0.004;
/// The log-likelihood ratio that passes a link in service, after 1,400 clean probes,
/// and one that is to return, after 3,000.
pub(crate) const TO_PASS: f32 = 5.6;
pub(crate) const TO_RETURN: f32 = 12.0;
