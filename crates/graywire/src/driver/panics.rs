//! Catches a panic of the engine without printing it.
//!
//! The usual hook writes to standard error before anything unwinds, and that may block for ever. So a hook in front of
//! it keeps the engine's panics for the log, and passes all others on.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind, set_hook, take_hook};
use std::sync::Once;

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
    static ORIGIN: Cell<Option<String>> = const { Cell::new(None) };
}

pub struct Panic {
    pub message: String,
    /// Its place in the source, and its backtrace if `RUST_BACKTRACE` asks for one.
    pub origin: Option<String>,
}

pub fn install_hook() {
    static HOOK: Once = Once::new();
    if !std::thread::panicking() {
        HOOK.call_once(|| {
            let usual = take_hook();
            set_hook(Box::new(
                move |info| if IS_CATCHING.get() { keep(info) } else { usual(info) },
            ));
        });
    }
}

pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, Panic> {
    let was_catching = IS_CATCHING.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(was_catching);
    result.map_err(|panic| {
        let owned = panic.downcast_ref::<String>().map(String::as_str);
        let message = owned.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").into();
        Panic { message, origin: ORIGIN.try_with(Cell::take).ok().flatten() }
    })
}

fn keep(info: &PanicHookInfo<'_>) {
    let (mut origin, backtrace) = (info.location().map(|it| it.to_string()), Backtrace::capture());
    if backtrace.status() == BacktraceStatus::Captured {
        origin = origin.map(|place| format!("{place}\n{backtrace}"));
    }
    let _ = ORIGIN.try_with(|kept| kept.set(origin));
}
