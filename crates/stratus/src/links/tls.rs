//! Mutual TLS. The cluster's own authority signs each node's certificate, which names that node.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Context;
use rustls::{
    CipherSuite, ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, verify_server_name},
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier},
    time_provider::TimeProvider,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The DNS name under which a node's name stands in its certificate.
pub(crate) fn certificate_name(node: &str) -> anyhow::Result<ServerName<'static>> {
    ServerName::try_from(format!("{node}.stratus"))
        .with_context(|| format!("{node:?} cannot name a certificate; use letters, digits and `-`"))
}

/// Whether a host's name has the form by which certificates name nodes.
pub(crate) fn is_certificate_name(host: &str) -> bool {
    host.split_once('.')
        .is_some_and(|(_, domain)| domain == "stratus")
}

/// Whether a certificate, already known to be genuine, is that node's.
pub(super) fn names(certificate: &CertificateDer<'_>, node: &str) -> bool {
    match (
        ParsedCertificate::try_from(certificate),
        certificate_name(node),
    ) {
        (Ok(parsed), Ok(name)) => verify_server_name(&parsed, &name).is_ok(),
        _ => false,
    }
}

/// The cryptography for every TLS connection that the program makes or takes.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let mut provider = rustls::crypto::ring::default_provider();
    // Of the three ciphers this one costs least where the processor has AES instructions.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// All that `ca.pem` holds: one authority, or two while one replaces the other.
pub(crate) fn authorities(folder: &Path) -> anyhow::Result<RootCertStore> {
    let path = folder.join("ca.pem");
    let load = || {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_file_iter(&path)? {
            roots.add(certificate?)?;
        }
        anyhow::ensure!(!roots.is_empty(), "it holds no certificate");
        Ok(roots)
    };
    load().with_context(|| format!("cannot read {}; `stratus init` makes it", path.display()))
}

/// A node's own certificate and key.
pub(crate) fn identity(
    folder: &Path,
    node: &str,
) -> anyhow::Result<(CertificateDer<'static>, PrivateKeyDer<'static>)> {
    let certificate = read(folder, &format!("{node}.pem"))?;
    anyhow::ensure!(
        names(&certificate, node),
        "{node}.pem is another node's certificate; delete it and its key, and run `stratus init`"
    );
    Ok((certificate, read(folder, &format!("{node}.key"))?))
}

/// The time of day, unless that is before 1975, from when our certificates are valid. A machine with a flat
/// battery starts in 1970, and may reach no time server until there are routes.
#[derive(Debug)]
struct Clock;

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        const VALID_FROM: Duration = Duration::from_secs(157_766_400);
        Some(UnixTime::since_unix_epoch(
            crate::clock::unix_time().max(VALID_FROM),
        ))
    }
}

/// A node's credentials, ready for both ends of a connection.
#[derive(Clone)]
pub(crate) struct Tls {
    pub(super) connector: TlsConnector,
    pub(super) acceptor: TlsAcceptor,
}

impl Tls {
    /// Connects to a node of any release and cluster, for the hand-over format.
    pub(crate) async fn call_for_upgrade(
        &self,
        name: &str,
        address: std::net::SocketAddr,
    ) -> anyhow::Result<super::Stream> {
        let mut client = ClientConfig::clone(self.connector.config());
        client.alpn_protocols = vec![handover::ALPN.to_vec()];
        let socket = tokio::net::TcpStream::connect(address).await?;
        super::hello::tune(&socket, Some(cluster::Lane::Heartbeat))?;
        let stream = TlsConnector::from(Arc::new(client))
            .connect(certificate_name(name)?, socket)
            .await?;
        anyhow::ensure!(
            stream.get_ref().1.alpn_protocol().is_some(),
            "its release is from before upgrades in service"
        );
        Ok(stream.into())
    }

    pub(crate) fn load(folder: &Path, node: &str) -> anyhow::Result<Self> {
        let (roots, (certificate, key)) = (authorities(folder)?, identity(folder, node)?);
        let (roots, provider) = (Arc::new(roots), provider());
        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(Clock))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .with_context(|| format!("{node}.key does not fit {node}.pem"))?;
        client.resumption = Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(Clock))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate], key)?;
        server.send_tls13_tickets = 0;
        server.alpn_protocols = vec![handover::ALPN.to_vec()];
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }
}

fn read<T: PemObject>(folder: &Path, name: &str) -> anyhow::Result<T> {
    let path = folder.join(name);
    T::from_pem_file(&path).with_context(|| {
        let path = path.display();
        format!("cannot read {path}; `stratus init` makes it")
    })
}
