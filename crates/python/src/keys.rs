//! The cryptography that PyTorch's rendezvous needs and Python's own library lacks: libsodium's sealed boxes.

use crypto_box::aead::OsRng;
use crypto_box::{PublicKey, SecretKey};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// A fresh X25519 key pair.
#[pyclass(frozen)]
pub struct KeyPair(SecretKey);

#[pymethods]
impl KeyPair {
    #[new]
    fn new() -> Self {
        Self(SecretKey::generate(&mut OsRng))
    }

    #[getter]
    fn public(&self) -> Vec<u8> {
        self.0.public_key().as_bytes().into()
    }

    /// What was sealed, if it was for this pair and is intact.
    fn unseal(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        self.0.unseal(sealed).ok()
    }
}

/// Encrypts `secret` for the holder of a pair, unless `public` is malformed.
#[pyfunction]
pub fn seal(public: &[u8], secret: &[u8]) -> Option<Vec<u8>> {
    PublicKey::from_slice(public).ok()?.seal(&mut OsRng, secret).ok()
}

/// The key that a value of `GRAYWIRE_KEY` stands for.
#[pyfunction]
pub fn read_key(text: &str) -> PyResult<Vec<u8>> {
    let key = graywire::read_key(text).map_err(|error| PyValueError::new_err(error.to_string()))?;
    Ok(key.0.into())
}
