//! The certificates that a node has given up, when its authority was replaced.
//!
//! A machine that was removed before that, or is restored from an image, trusts only the old authority. Members must
//! still be able to tell it that there is a cluster. So a node that sees its certificate replaced by one of another
//! authority keeps the old one in its data folder, with its key. It only ever gives notice with it: no link is made
//! and no answer is believed, so whoever has stolen the old authority gains nothing.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
};
use tracing::{info, warn};

use super::tls::{self, Tls};

/// How the files' names begin. A number follows, which rises.
const RETIRED: &str = "retired-key-";
/// Each costs one more handshake a second with a machine that trusts none of them.
const MOST_USED: usize = 4;

/// What a running node has started with.
pub(crate) struct Credentials {
    certificate_path: PathBuf,
    data_dir: PathBuf,
    /// Its key, its certificate and the authorities. Likewise those that it has deleted, as they may be retired again.
    pems: BTreeSet<String>,
    /// The certificate that it found when it last looked.
    found: Option<CertificateDer<'static>>,
}

impl Credentials {
    pub(crate) fn read(folder: &Path, node: &str, data_dir: &Path) -> Credentials {
        let names = [
            format!("{node}.key"),
            format!("{node}.pem"),
            "ca.pem".into(),
        ];
        let text = |name| Some(fs::read_to_string(folder.join(name)).ok()? + "\n");
        Credentials {
            certificate_path: folder.join(&names[1]),
            data_dir: data_dir.to_owned(),
            pems: BTreeSet::from_iter(names.iter().map(text).collect::<Option<String>>()),
            found: None,
        }
    }

    /// A key that is still in use is never copied, as data folders are backed up.
    pub(crate) fn keep_if_retired(&mut self) {
        let Ok(new) = CertificateDer::from_pem_file(&self.certificate_path) else {
            return;
        };
        if self.found.replace(new.clone()).as_ref() == Some(&new) {
            return;
        }
        self.forget(&new);
        let is_retired = |pem: &&String| {
            let (own, authorities) = certificates(pem).unwrap_or_else(|| (new.clone(), Vec::new()));
            own != new
                && (authorities.iter()).any(|it| has_signed(it, &own) && !has_signed(it, &new))
        };
        for pem in self.pems.iter().filter(is_retired) {
            if kept(&self.data_dir).any(|(_, it)| it == *pem) {
                continue;
            }
            match self.keep(pem) {
                Ok(path) => info!(
                    "the old certificate is kept as {}, for machines that trust no other",
                    path.display()
                ),
                Err(error) => warn!(%error, "cannot keep the old certificate"),
            }
        }
    }

    /// A change of authority may be given up, and a certificate that was kept be `in_use` again.
    fn forget(&mut self, in_use: &CertificateDer) {
        let is_back = |pem: &str| certificates(pem).is_some_and(|(own, _)| own == *in_use);
        for (path, pem) in kept(&self.data_dir).filter(|(_, pem)| is_back(pem)) {
            self.pems.insert(pem);
            match fs::remove_file(&path) {
                Ok(()) => info!("{} is deleted, as its key is in use again", path.display()),
                Err(error) => {
                    warn!(%error, "cannot delete {}, whose key is in use again", path.display())
                }
            }
        }
    }

    fn keep(&self, pem: &str) -> io::Result<PathBuf> {
        let number = numbers(&self.data_dir).first().map_or(1, |last| last + 1);
        let path = self.data_dir.join(format!("{RETIRED}{number}"));
        let mut options = fs::File::options();
        let mut file = (options.write(true).create_new(true).mode(0o600)).open(&path)?;
        file.write_all(pem.as_bytes())?;
        file.sync_all()?;
        fs::File::open(&self.data_dir)?.sync_all()?;
        Ok(path)
    }
}

/// The newest first.
fn numbers(data_dir: &Path) -> Vec<u64> {
    let entries = fs::read_dir(data_dir).into_iter().flatten().flatten();
    let number = |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(RETIRED)?.parse().ok();
    let mut numbers: Vec<u64> = entries.filter_map(number).collect();
    numbers.sort_by_key(|&it| std::cmp::Reverse(it));
    numbers
}

/// Each file with its text, likewise.
fn kept(data_dir: &Path) -> impl Iterator<Item = (PathBuf, String)> {
    numbers(data_dir).into_iter().filter_map(|number| {
        let path = data_dir.join(format!("{RETIRED}{number}"));
        fs::read_to_string(&path).ok().map(|pem| (path, pem))
    })
}

/// A node's own, and those of the authorities.
fn certificates(pem: &str) -> Option<(CertificateDer<'static>, Vec<CertificateDer<'static>>)> {
    let mut all = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten();
    Some((all.next()?, all.collect()))
}

fn has_signed(authority: &CertificateDer, certificate: &CertificateDer) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates([authority.clone()]);
    let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots), tls::provider());
    (verifier.build()).is_ok_and(|it| {
        it.verify_client_cert(certificate, &[], UnixTime::now())
            .is_ok()
    })
}

/// Those that are kept in a data folder, the newest first.
pub(crate) fn load(data_dir: &Path, node: &str) -> Vec<Tls> {
    let load = |(_, pem): (_, String)| {
        let (own, authorities) = certificates(&pem).filter(|it| tls::names(&it.0, node))?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities);
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).ok()?;
        Tls::new(roots, (own, key), node).ok()
    };
    kept(data_dir).filter_map(load).take(MOST_USED).collect()
}

#[test]
fn a_key_is_kept_only_once_another_authority_has_replaced_it() {
    let [old, new, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [old, new, data] = [&old, &new, &data].map(|it| it.path());
    let issue = |folder| crate::init::make_certificates(folder, [("a", Vec::new())].into_iter());
    [old, new].into_iter().for_each(|it| issue(it).unwrap());
    let mut running = Credentials::read(old, "a", data);
    let mut kept = || {
        running.keep_if_retired();
        load(data, "a").len()
    };
    assert_eq!(kept(), 0);
    (["a.pem", "a.key"].iter()).for_each(|it| fs::remove_file(old.join(it)).unwrap());
    issue(old).unwrap();
    assert_eq!(kept(), 0);
    fs::copy(new.join("a.pem"), old.join("a.pem")).unwrap();
    assert_eq!([kept(), kept()], [1, 1]);
}

#[test]
fn and_only_until_it_is_in_use_again() {
    let [old, new, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [old, new, data] = [&old, &new, &data].map(|it| it.path());
    let issue = |folder| crate::init::make_certificates(folder, [("a", Vec::new())].into_iter());
    [old, new].into_iter().for_each(|it| issue(it).unwrap());
    let authorities = [old, new].map(|it| fs::read(it.join("ca.pem")).unwrap());
    fs::write(old.join("ca.pem"), authorities.concat()).unwrap();
    let [first, second] = [old, new].map(|it| fs::read(it.join("a.pem")).unwrap());
    let install = |certificate, running: &mut Credentials| {
        fs::write(old.join("a.pem"), certificate).unwrap();
        running.keep_if_retired();
        load(data, "a").len()
    };
    let mut running = Credentials::read(old, "a", data);
    let kept = [&second, &first, &second].map(|it| install(it, &mut running));
    assert_eq!(kept, [1, 0, 1]);
    let mut restarted = Credentials::read(old, "a", data);
    for (installed, retired) in [(&first, &second), (&second, &first)] {
        fs::write(old.join("a.pem"), installed).unwrap();
        restarted.keep_if_retired();
        let has = |(_, pem): (_, String)| pem.contains(str::from_utf8(retired).unwrap());
        assert!(self::kept(data).any(has));
    }
    fs::write(old.join("a.pem"), &first).unwrap();
    assert_eq!(install(&first, &mut Credentials::read(old, "a", data)), 0);
}
