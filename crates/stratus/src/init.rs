//! `stratus init`: a first configuration, the certificates by which nodes know each other, and
//! the API's tokens.
//!
//! It only adds what is missing, so it is also the way to prepare a new node.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use config::{Config, Node, NodeAddress};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use rustls::{
    pki_types::{CertificateDer, pem::PemObject},
    server::ParsedCertificate,
};

use crate::{
    api::{ADMIN_TOKEN, READER_TOKEN},
    links::{certificate_name, is_certificate_name},
};

const FIRST_CONFIGURATION: &str = include_str!("first.toml");
const PUBLIC: u32 = 0o644;
pub(crate) const SECRET: u32 = 0o600;

pub(crate) fn init(path: &Path) -> anyhow::Result<()> {
    if !path.exists() {
        create(path, FIRST_CONFIGURATION, SECRET)?;
        // A certificate made now would name the example's addresses, and never be replaced.
        say("Edit it, then run this again to make the certificates.");
        return Ok(());
    }
    let config = Config::load_for_change(path)?;
    let folder = &config.certificates;
    // A client of the API knows a node by its address, not by its name.
    let addresses = |node: &Node| {
        let local = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        vec![node.address.clone(), node.api.into(), local.into()]
    };
    let nodes = config
        .nodes
        .iter()
        .map(|node| (node.name.as_str(), addresses(node)));
    // They need no `ca.key`, which a node's own machine lacks.
    let tokens = [ADMIN_TOKEN, READER_TOKEN].map(|name| folder.join(name));
    for path in tokens.iter().filter(|path| !path.exists()) {
        create(path, &format!("{:032x}\n", rand::random::<u128>()), SECRET)?;
    }
    make_certificates(folder, nodes)?;
    if config.cluster_id.is_none() {
        say(
            "The file has no cluster's id yet. To begin one, run `stratus cluster create` on one node.",
        );
    }
    Ok(())
}

/// Makes the authority if `folder` has none, and a certificate for each node that has none.
pub(crate) fn make_certificates<'a>(
    folder: &Path,
    nodes: impl Iterator<Item = (&'a str, Vec<NodeAddress>)>,
) -> anyhow::Result<()> {
    if !has_certificate(folder, "ca")? {
        make_authority(folder)?;
    }
    for (name, addresses) in nodes {
        if has_certificate(folder, name)? {
            continue;
        }
        let authority = load_authority(folder)?;
        let is_specified =
            |it: &&NodeAddress| it.literal_ip().is_none_or(|ip| !ip.is_unspecified());
        let hosts = addresses.iter().filter(is_specified);
        let mut hosts =
            BTreeSet::from_iter(hosts.map(|it| it.host().trim_end_matches('.').to_owned()));
        // Such a name would let this node pass for another.
        hosts.retain(|host| !is_certificate_name(host));
        let own = certificate_name(name)?.to_str().into_owned();
        let mut params = CertificateParams::new(Vec::from_iter([own].into_iter().chain(hosts)))?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &authority)?;
        create_pair(folder, name, &key, &certificate.pem())?;
    }
    Ok(())
}

/// A key and its certificate, each with the name that it has until both are written.
fn pair(folder: &Path, name: &str) -> [(PathBuf, PathBuf); 2] {
    let path = |ending| folder.join(format!("{name}.{ending}"));
    [
        (path("key"), path("key.new")),
        (path("pem"), path("pem.new")),
    ]
}

/// Whether there is one, after finishing or undoing what an earlier run has left half done.
/// No other key is certified anew, as its certificate may have been deleted because it was stolen.
fn has_certificate(folder: &Path, name: &str) -> anyhow::Result<bool> {
    let [(key, new_key), (certificate, new_certificate)] = pair(folder, name);
    if certificate.exists() {
        return Ok(true);
    }
    if !key.exists() {
        _ = [new_key, new_certificate].map(fs::remove_file);
        return Ok(false);
    }
    ensure!(
        new_certificate.exists(),
        "there is a key in {}, but no {}; put that back, or move the key away to have both made anew",
        key.display(),
        certificate.display()
    );
    rename(&new_certificate, &certificate).map(|()| true)
}

fn create_pair(folder: &Path, name: &str, key: &KeyPair, certificate: &str) -> anyhow::Result<()> {
    let paths = pair(folder, name);
    write_new(&paths[0].1, &key.serialize_pem(), SECRET)?;
    write_new(&paths[1].1, certificate, PUBLIC)?;
    paths.iter().try_for_each(|(path, new)| rename(new, path))
}

fn rename(new: &Path, path: &Path) -> anyhow::Result<()> {
    ensure!(
        path.symlink_metadata().is_err(),
        "{} is in the way",
        path.display()
    );
    (fs::rename(new, path).and_then(|()| crate::disk::sync_name(path)))
        .with_context(|| format!("cannot write {}", path.display()))?;
    say(&format!("Wrote {}", path.display()));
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
    create_pair(folder, "ca", &key, &certificate.pem())
}

fn load_authority(folder: &Path) -> anyhow::Result<Issuer<'static, KeyPair>> {
    let load = || {
        let key = KeyPair::from_pem(&fs::read_to_string(folder.join("ca.key"))?)?;
        // While one authority replaces another, the file has both.
        for certificate in CertificateDer::pem_file_iter(folder.join("ca.pem"))? {
            let certificate = certificate?;
            let public = ParsedCertificate::try_from(&certificate)?.subject_public_key_info();
            if *public == key.subject_public_key_info() {
                return Ok(Issuer::from_ca_cert_der(&certificate, key)?);
            }
        }
        bail!("no certificate in ca.pem is that of ca.key")
    };
    load().with_context(|| {
        let folder = folder.display();
        format!(
            "a new certificate needs ca.pem and ca.key in {folder}; run this where they are kept"
        )
    })
}

pub(crate) fn create(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    write_new(path, text, mode)?;
    say(&format!("Wrote {}", path.display()));
    Ok(())
}

/// Nothing is ever overwritten, least of all a key.
fn write_new(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let write = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut options = File::options();
        let mut file = options.write(true).create_new(true).mode(mode).open(path)?;
        // The next run would take what is there for whole.
        let written = file
            .write_all(text.as_bytes())
            .and_then(|()| file.sync_all())
            .and_then(|()| crate::disk::sync_name(path));
        written.inspect_err(|_| _ = fs::remove_file(path))
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// A reader that has left must not stop us between a key and its certificate.
fn say(line: &str) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

#[cfg(test)]
mod tests {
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
    fn a_run_that_fails_between_a_key_and_its_certificate_is_finished_by_the_next() {
        for blocked in ["ca.pem", "a.pem"] {
            let folder = tempfile::tempdir().unwrap();
            let (folder, link) = (folder.path(), folder.path().join(blocked));
            let run = || make_certificates(folder, [("a", Vec::new())].into_iter());
            std::os::unix::fs::symlink("nowhere", &link).unwrap();
            assert!(run().is_err());
            fs::remove_file(&link).unwrap();
            run().unwrap();
            assert_eq!(fs::read_dir(folder).unwrap().count(), 4);
            crate::links::Tls::load(folder, "a").unwrap();
            fs::remove_file(&link).unwrap();
            assert!(run().unwrap_err().to_string().contains("move the key away"));
        }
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

    /// Bug 1007.
    #[test]
    fn a_certificate_is_issued_only_in_the_name_of_the_authority_whose_key_signs_it() {
        let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [former, own] = [&old, &new].map(|it| {
            make_authority(it.path()).unwrap();
            fs::read_to_string(it.path().join("ca.pem")).unwrap()
        });
        let run = |authorities: &str| {
            fs::write(new.path().join("ca.pem"), authorities).unwrap();
            make_certificates(new.path(), [("a", Vec::new())].into_iter())
        };
        assert!(run(&former).is_err());
        run(&(former + &own)).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        (roots.add(CertificateDer::from_pem_slice(own.as_bytes()).unwrap())).unwrap();
        let made = CertificateDer::from_pem_file(new.path().join("a.pem")).unwrap();
        let issuer = &*roots.roots[0].subject;
        assert!(made.windows(issuer.len()).any(|it| it == issuer));
    }

    /// Bug 1008.
    #[test]
    fn tokens_are_made_although_certificates_cannot_be() {
        let folder = tempfile::tempdir().unwrap();
        let (path, certs) = (folder.path().join("a.toml"), folder.path().join("certs"));
        (0..2).for_each(|_| init(&path).unwrap());
        for name in ["ca.key", "n1.key", "n1.pem", ADMIN_TOKEN] {
            fs::remove_file(certs.join(name)).unwrap();
        }
        assert!(init(&path).is_err() && certs.join(ADMIN_TOKEN).exists());
    }
}
