//! `stratus init`: a first configuration, the certificates by which nodes know each other, and
//! the API's tokens.
//!
//! It only adds what is missing, so it is also the way to prepare a new node.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    net::{IpAddr, Ipv4Addr},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::Context;
use config::{Config, Node};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};

use crate::{
    api::{ADMIN_TOKEN, READER_TOKEN},
    links::certificate_name,
};

const FIRST_CONFIGURATION: &str = include_str!("first.toml");
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

pub(crate) fn init(path: &Path) -> anyhow::Result<()> {
    if !path.exists() {
        create(path, FIRST_CONFIGURATION, SECRET)?;
        // A certificate made now would name the example's addresses, and never be replaced.
        say("Edit it, then run this again to make the certificates.");
        return Ok(());
    }
    let config = Config::load(path)?;
    let folder = &config.certificates;
    // A client of the API knows a node by its address, not by its name.
    let addresses =
        |node: &Node| vec![node.address.ip(), node.api.ip(), Ipv4Addr::LOCALHOST.into()];
    let nodes = config
        .nodes
        .iter()
        .map(|node| (node.name.as_str(), addresses(node)));
    make_certificates(folder, nodes)?;
    let tokens = [ADMIN_TOKEN, READER_TOKEN].map(|name| folder.join(name));
    for path in tokens.iter().filter(|path| !path.exists()) {
        create(path, &format!("{:032x}\n", rand::random::<u128>()), SECRET)?;
    }
    Ok(())
}

/// Makes the authority if `folder` has none, and a certificate for each node that has none.
pub(crate) fn make_certificates<'a>(
    folder: &Path,
    nodes: impl Iterator<Item = (&'a str, Vec<IpAddr>)>,
) -> anyhow::Result<()> {
    if !folder.join("ca.pem").exists() {
        make_authority(folder)?;
    }
    for (name, addresses) in nodes {
        let certificate_path = folder.join(format!("{name}.pem"));
        if certificate_path.exists() {
            continue;
        }
        let authority = load_authority(folder)?;
        let mut params = CertificateParams::new([certificate_name(name)?.to_str().into_owned()])?;
        let addresses = BTreeSet::from_iter(addresses).into_iter();
        let addresses = addresses.filter(|address| !address.is_unspecified());
        params
            .subject_alt_names
            .extend(addresses.map(SanType::IpAddress));
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &authority)?;
        let key_path = folder.join(format!("{name}.key"));
        create(&key_path, &key.serialize_pem(), SECRET)?;
        create(&certificate_path, &certificate.pem(), PUBLIC)?;
    }
    Ok(())
}

fn make_authority(folder: &Path) -> anyhow::Result<()> {
    let mut params = CertificateParams::default();
    // While one authority replaces another, OpenSSL tries only the first that has the issuer's name.
    let name = format!("Stratus cluster {:016x}", rand::random::<u64>());
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate()?;
    let certificate = params.self_signed(&key)?;
    create(&folder.join("ca.key"), &key.serialize_pem(), SECRET)?;
    create(&folder.join("ca.pem"), &certificate.pem(), PUBLIC)
}

fn load_authority(folder: &Path) -> anyhow::Result<Issuer<'static, KeyPair>> {
    let load = || {
        let key = KeyPair::from_pem(&fs::read_to_string(folder.join("ca.key"))?)?;
        let certificate = fs::read_to_string(folder.join("ca.pem"))?;
        anyhow::Ok(Issuer::from_ca_cert_pem(&certificate, key)?)
    };
    load().with_context(|| {
        let folder = folder.display();
        format!(
            "a new certificate needs ca.pem and ca.key in {folder}; run this where they are kept"
        )
    })
}

/// Writes a new file. Nothing is ever overwritten, least of all a key.
fn create(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let write = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut options = File::options();
        let mut file = options.write(true).create_new(true).mode(mode).open(path)?;
        // The next run would take what is there for whole.
        let written = file.write_all(text.as_bytes());
        written.inspect_err(|_| _ = fs::remove_file(path))
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    say(&format!("Wrote {}", path.display()));
    Ok(())
}

/// A reader that has left must not stop us between a key and its certificate.
fn say(line: &str) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::{CertificateDer, pem::PemObject};

    use super::*;

    #[test]
    fn no_two_authorities_have_one_name() {
        let name = |_| {
            let folder = tempfile::tempdir().unwrap();
            make_authority(folder.path()).unwrap();
            let pem = fs::read(folder.path().join("ca.pem")).unwrap();
            let der = CertificateDer::from_pem_slice(&pem).unwrap();
            let mut roots = rustls::RootCertStore::empty();
            roots.add(der).unwrap();
            roots.roots[0].subject.to_vec()
        };
        let [old, new] = [(); 2].map(name);
        assert_ne!(old, new);
    }

    #[test]
    fn the_first_configuration_is_valid_and_a_later_run_adds_only_what_is_missing() {
        let folder = tempfile::tempdir().unwrap();
        let (path, certs) = (folder.path().join("a.toml"), folder.path().join("certs"));
        init(&path).unwrap();
        let mode = std::os::unix::fs::MetadataExt::mode(&fs::metadata(&path).unwrap());
        assert_eq!(mode & 0o077, 0, "the file will hold passwords");
        assert!(!certs.exists(), "the file has not been edited yet");
        init(&path).unwrap();
        let before = fs::read(certs.join("n0.pem")).unwrap();
        let more = "\n[[node]]\nname = \"n3\"\naddress = \"192.0.2.13:7179\"\n";
        fs::write(&path, format!("{FIRST_CONFIGURATION}{more}")).unwrap();
        init(&path).unwrap();
        assert_eq!(fs::read(certs.join("n0.pem")).unwrap(), before);
        assert!(certs.join("n3.key").exists());
    }
}
