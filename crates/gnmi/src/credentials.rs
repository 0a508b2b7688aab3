//! Which switches are believed, and how the agent logs in. Every connection uses TLS.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tonic::Status;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::transport::{ClientTlsConfig, Endpoint, Identity};
use webpki::RawPublicKeyEntity;

use graywire_text::read_text;

/// Files that are read for each connection, so they may be rotated.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// Authorities, or the switches' own certificates, as PEM. Otherwise the system's authorities.
    pub trusted: Option<PathBuf>,
    /// The agent's certificate and its private key, as PEM.
    pub identity: Option<(PathBuf, PathBuf)>,
    /// Holds `USER:PASSWORD`.
    pub login: Option<PathBuf>,
}

impl Credentials {
    /// Says what is wrong with the files, if anything is. It connects to nothing.
    pub fn check(&self) -> Result<(), String> {
        self.endpoint("localhost").and(self.headers()).map(drop)
    }

    pub(crate) fn endpoint(&self, address: &str) -> Result<Endpoint, String> {
        let mut tls = ClientTlsConfig::new();
        if let Some((certificate, key)) = &self.identity {
            tls = tls.identity(Identity::from_pem(read_text(certificate)?, read_text(key)?));
        }
        let verifier = Arc::new(Verifier::new(self.trusted.as_deref())?);
        Endpoint::from_shared(format!("https://{address}"))
            .and_then(|it| it.tls_config_with_verifier(tls, verifier))
            .map_err(|error| format!("cannot set up TLS: {}", explain(&error)))
    }

    pub(crate) fn headers(&self) -> Result<MetadataMap, String> {
        let mut headers = MetadataMap::new();
        let Some(path) = &self.login else { return Ok(headers) };
        // It shows nothing of the file.
        let malformed = || format!("{}: expected one line of ASCII, USER:PASSWORD", path.display());
        // Nor its name if it is not there, since that may be the login itself, given by mistake.
        let text = read_text(Some(path).filter(|it| it.exists()).ok_or("no such login file")?)?;
        let line = Some(text.trim()).filter(|it| it.is_ascii());
        let (user, password) = line.and_then(|it| it.split_once(':')).ok_or_else(malformed)?;
        for (name, value) in [("username", user), ("password", password)] {
            let mut value: AsciiMetadataValue = value.parse().map_err(|_| malformed())?;
            value.set_sensitive(true);
            headers.insert(name, value);
        }
        Ok(headers)
    }
}

/// The usual verification, which also accepts a certificate that is itself in the trusted file.
/// Switches come with self-signed ones that name no address, and would otherwise go unverified.
#[derive(Debug)]
struct Verifier {
    trusted: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn new(file: Option<&Path>) -> Result<Self, String> {
        let source = file.map_or("the system's store".into(), |it| it.display().to_string());
        let trusted = match file {
            Some(file) => CertificateDer::pem_slice_iter(read_text(file)?.as_bytes())
                .collect::<Result<_, _>>()
                .map_err(|error| format!("{source}: {error}"))?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        #[expect(deprecated, reason = "it is the provider that `tonic` is built with")]
        let provider = rustls::crypto::ring::default_provider();
        let algorithms = provider.signature_verification_algorithms;
        let usual =
            WebPkiServerVerifier::builder_with_provider(roots.into(), provider.into()).build();
        let usual = usual.map_err(|_| format!("{source} has no PEM certificate"))?;
        Ok(Self { trusted, usual, algorithms })
    }

    /// The key of a certificate that is itself trusted. Its signatures are checked by that alone,
    /// since the usual verification refuses X.509 version 1.
    fn trusted_key(&self, own: &CertificateDer<'_>) -> Option<SubjectPublicKeyInfoDer<'static>> {
        let anchor = webpki::anchor_from_trusted_cert(own).ok();
        anchor.filter(|_| self.trusted.contains(own)).map(|it| webpki::spki_for_anchor(&it))
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.trusted.contains(own) {
            true => Ok(ServerCertVerified::assertion()),
            false => self.usual.verify_server_cert(own, chain, name, ocsp, now),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(key) = self.trusted_key(certificate) else {
            return self.usual.verify_tls12_signature(message, certificate, signature);
        };
        let key = RawPublicKeyEntity::try_from(&key).map_err(|_| CertificateError::BadEncoding)?;
        // In TLS 1.2 a scheme does not name the curve, so it may stand for several algorithms.
        let schemes = self.algorithms.mapping.iter().filter(|it| it.0 == signature.scheme);
        let mut algorithms = schemes.flat_map(|it| it.1);
        match algorithms.any(|&it| key.verify_signature(it, message, signature.signature()).is_ok())
        {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        match self.trusted_key(certificate) {
            Some(key) => {
                verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
            }
            None => self.usual.verify_tls13_signature(message, certificate, signature),
        }
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

/// The innermost cause, since the outer ones say only "transport error".
pub fn explain(error: &(dyn std::error::Error + 'static)) -> String {
    match (error.source(), error.downcast_ref::<Status>()) {
        (Some(cause), _) => explain(cause),
        (None, Some(status)) => format!("{:?}: {}", status.code(), status.message()),
        (None, None) => error.to_string(),
    }
}
