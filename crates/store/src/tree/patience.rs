//! Waits that double whenever they run out, so that relays which are merely slow are not replaced
//! faster than they can answer.

use std::io;
use std::time::Duration;

use tokio::time::timeout;

use crate::backoff::jittered;

/// What the wait for an answer doubles up to.
const MOST_PATIENCE: Duration = Duration::from_secs(4);

/// Gives `request` between the `patience` and twice that.
pub async fn within<T>(
    patience: &mut Duration,
    request: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let answer = timeout(jittered(2 * *patience), request).await;
    answer.inspect_err(|_| *patience = MOST_PATIENCE.min(2 * *patience))?
}
