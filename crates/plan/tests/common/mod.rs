use graywire_plan::{Collective, Shape};

/// A collective on four-byte elements, whose partial sums are no wider.
pub fn shape(collective: Collective, elements: usize) -> Shape {
    Shape {
        collective,
        elements,
        element_bytes: 4,
        partial_percent: 100,
        fixed_order: false,
        turn: 0,
    }
}
