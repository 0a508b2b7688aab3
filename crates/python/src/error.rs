//! The library's errors, as the exceptions of `graywire._errors`.

use graywire::Error;
use pyo3::exceptions::{PyOverflowError, PyValueError};
use pyo3::import_exception;
use pyo3::prelude::*;

import_exception!(graywire._errors, GraywireError);
import_exception!(graywire._errors, StepFailed);
import_exception!(graywire._errors, Fenced);
import_exception!(graywire._errors, ResyncNeeded);
import_exception!(graywire._errors, StepMismatch);
import_exception!(graywire._errors, Superseded);
import_exception!(graywire._errors, LeftOut);
import_exception!(graywire._errors, TimedOut);
import_exception!(graywire._errors, StreamBroken);

pub fn raise(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Failed { step, committed, cause } => {
            let culprit = cause.culprit();
            let (rank, server) = (culprit.map(|who| who.rank), culprit.map(|who| who.server));
            StepFailed::new_err((message, step, committed, rank, server))
        }
        Error::Fenced { step } => Fenced::new_err((message, step)),
        Error::ResyncNeeded => ResyncNeeded::new_err(message),
        Error::StepMismatch { lowest, highest, leader } => {
            StepMismatch::new_err((message, lowest, highest, leader))
        }
        Error::Superseded => Superseded::new_err(message),
        Error::LeftOut | Error::Outlived => LeftOut::new_err(message),
        Error::TimedOut(_) | Error::NotJoined(_) => TimedOut::new_err(message),
        Error::StreamBroken { .. } => StreamBroken::new_err(message),
        Error::Invalid(_) | Error::Settings(_) => PyValueError::new_err(message),
        Error::Start(_) | Error::Stopped(_) | Error::Undelivered(_) => {
            GraywireError::new_err(message)
        }
    }
}

/// Reads a name such as `"bf16"` or `"max"`.
pub fn parse<T: serde::de::DeserializeOwned>(name: &str) -> PyResult<T> {
    serde_json::from_value(name.into()).map_err(|error| PyValueError::new_err(error.to_string()))
}

/// Converts an argument. A number that its type cannot hold makes no sense, like any other that is out of range.
pub fn in_range<'py, T>(value: &Bound<'py, PyAny>) -> PyResult<T>
where
    T: for<'a> FromPyObject<'a, 'py, Error = PyErr>,
{
    value.extract().map_err(|error: PyErr| {
        match error.is_instance_of::<PyOverflowError>(value.py()) {
            true => PyValueError::new_err(format!("{value} is out of range")),
            false => error,
        }
    })
}
