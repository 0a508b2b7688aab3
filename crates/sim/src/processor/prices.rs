//! What `scripts/calibrate-model` measured. It writes this file.

use super::Work;

/// In nanoseconds on an idle machine, the kernel's part included.
pub(super) const RANK: Work<f64> = Work {
    wakes: 7538.318,
    frames: 884.396,
    wire_bytes: 0.817,
    local_messages: 5334.666,
    input_bytes: 0.389,
    output_bytes: 0.143,
};

/// Likewise.
pub(super) const SWITCH: Work<f64> = Work {
    wakes: 1037.181,
    frames: 673.345,
    wire_bytes: 0.961,
    local_messages: 0.000,
    input_bytes: 0.000,
    output_bytes: 0.000,
};

/// How many cores the machine had.
pub(super) const CORES: f64 = 32.0;
/// By what share all work took longer when they were all busy.
pub(super) const CONTENTION: f64 = 1.00;
/// How well its scheduler found ranks an idle one: 1 is no better than chance.
pub(super) const POOLING: f64 = 1.20;
