//! A node's present authorities: the configured ones, advanced by the successors it has adopted.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use finchway_protocol::identity::Identity;
use finchway_storage::{DataDirectory, StorageError};
use parking_lot::Mutex;
use tokio::{sync::watch, task::JoinSet};

use super::origin::Origin;
use crate::{
    AuthorityAddress, DirectoryError, DirectorySettings, Successor,
    successor::{MAX_CHAIN_LENGTH, NetworkVersion},
};

const FILE_NAME: &str = "network.json";
const FILE_VERSION: u32 = 1;
/// A gap between serials is harmless, unless it uses them up.
const MAX_SERIAL_GAP: u32 = 1000;
const MAX_RECOVERED_CHAIN_COUNT: usize = 64;

pub struct Network {
    /// As the last start or reload read them.
    configured_settings: Mutex<DirectorySettings>,
    origin: Mutex<Origin>,
    /// The highest serial under which a requester has had the present identities.
    reported_serial: AtomicU32,
    settings: watch::Sender<Arc<DirectorySettings>>,
    /// Sorted by serial. Nodes that have missed some of these download them from here.
    chain: Mutex<Vec<Successor>>,
    /// Other nodes' chains, which are only passed on. Anybody can invent predecessors of the present
    /// authorities, and only a node that has them can tell.
    recovered_chains: Mutex<Vec<Vec<Successor>>>,
    data_directory: Option<Arc<DataDirectory>>,
}

/// Returns `configured_settings` after the successors that the node in `data_directory` has adopted.
pub fn load_current_settings(
    configured_settings: DirectorySettings,
    data_directory: &Path,
) -> Result<DirectorySettings, StorageError> {
    Ok(load_settings_and_origin(configured_settings, data_directory)?.0)
}

/// Returns the authorities that other nodes are known to have: those of the last successor, or else
/// the configured ones that this node's operator has not edited.
pub fn load_shared_authorities(
    configured_settings: DirectorySettings,
    data_directory: &Path,
) -> Result<Vec<AuthorityAddress>, StorageError> {
    let (settings, origin) = load_settings_and_origin(configured_settings, data_directory)?;
    let mut unedited = settings.authorities;
    unedited.retain(|server| !origin.is_edited(&server.identity));
    Ok(settings
        .successor
        .map_or(unedited, |successor| successor.authorities))
}

/// Returns whether `current_settings` are unsigned, and have other identities than at the node's last start.
pub fn has_edited_identities(current_settings: &DirectorySettings, data_directory: &Path) -> bool {
    current_settings.successor.is_none()
        && Origin::load(&DataDirectory::open_read_only(data_directory))
            .is_some_and(|origin| !origin.has_identities(&current_settings.get_identities()))
}

fn load_settings_and_origin(
    configured_settings: DirectorySettings,
    data_directory: &Path,
) -> Result<(DirectorySettings, Origin), StorageError> {
    let data_directory = &DataDirectory::open_read_only(data_directory);
    let (chain, saved_origin) = (load_chain(data_directory)?, Origin::load(data_directory));
    let origin = Origin::new(&configured_settings, saved_origin.as_ref(), &chain)
        .without_initial_addresses();
    Ok((origin.apply_chain(configured_settings, &chain), origin))
}

/// Returns whether a successor that is saved in `data_directory` names `identity` as a predecessor.
pub fn is_former_authority(identity: Identity, data_directory: &Path) -> bool {
    let chain = load_chain(&DataDirectory::open_read_only(data_directory)).unwrap_or_default();
    chain
        .iter()
        .any(|successor| successor.predecessors.contains(&identity))
}

impl Network {
    pub fn open(
        configured_settings: DirectorySettings,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Self, DirectoryError> {
        configured_settings.validate()?;
        let (mut chain, saved_origin) = match &data_directory {
            Some(directory) => (load_chain(directory)?, Origin::load(directory)),
            None => (Vec::new(), None),
        };
        let origin = Origin::new(&configured_settings, saved_origin.as_ref(), &chain);
        if let Some(directory) = &data_directory
            && saved_origin.as_ref() != Some(&origin)
        {
            origin.save_to(directory);
        }
        let settings = origin.apply_chain(configured_settings.clone(), &chain);
        if settings.authorities != configured_settings.authorities {
            tracing::info!(
                serial = settings.get_serial(),
                "a successor in {FILE_NAME} replaces the configured authorities"
            );
        }
        let saved_chain = chain.clone();
        if let Some(successor) = &settings.successor {
            append_successor(&mut chain, successor);
        }
        // The network file will be replaced by its own successor, and late nodes need both.
        if chain != saved_chain {
            save_chain(data_directory.as_deref(), &chain);
        }
        Ok(Self {
            configured_settings: Mutex::new(configured_settings),
            origin: Mutex::new(origin),
            reported_serial: AtomicU32::new(0),
            settings: watch::Sender::new(Arc::new(settings)),
            chain: Mutex::new(chain),
            recovered_chains: Mutex::default(),
            data_directory,
        })
    }

    pub fn get_settings(&self) -> Arc<DirectorySettings> {
        self.settings.borrow().clone()
    }

    /// Runs one task for each authority, and starts them anew when a successor is adopted.
    pub async fn run_per_authority<F: Future<Output = ()> + Send + 'static>(
        &self,
        create_task: impl Fn(Identity) -> F,
    ) {
        let mut settings = self.settings.subscribe();
        loop {
            let identities = settings.borrow_and_update().get_identities();
            let _tasks = JoinSet::from_iter(identities.into_iter().map(&create_task));
            let _ = settings.changed().await;
        }
    }

    /// Notes the serial of a requester. An authority that was configured without its successor has
    /// no other way to learn which serials are used. The claim is unverified, and so is capped.
    pub fn record_requester_version(&self, version: &NetworkVersion) {
        let settings = self.get_settings();
        if let Some(serial) = version.get_serial_for(&settings.get_version()) {
            let max_serial = settings.get_serial().saturating_add(MAX_SERIAL_GAP);
            self.reported_serial
                .fetch_max(serial.min(max_serial), Ordering::Relaxed);
        }
    }

    pub fn get_reported_serial(&self) -> u32 {
        self.reported_serial.load(Ordering::Relaxed)
    }

    /// Returns the successors that a node with `version` has missed.
    pub fn find_successors(&self, version: &NetworkVersion) -> Vec<Successor> {
        let (chain, recovered_chains) = (self.chain.lock(), self.recovered_chains.lock());
        let successors = [&*chain]
            .into_iter()
            .chain(&*recovered_chains)
            .find_map(|chain| {
                let index = chain
                    .iter()
                    .position(|next| next.follows_version(version))?;
                Some(chain[index..].to_vec())
            });
        successors.unwrap_or_default()
    }

    pub fn get_chain(&self) -> Vec<Successor> {
        self.chain.lock().clone()
    }

    /// Keeps the part of another node's chain, `successors`, that leads to the present successor.
    pub fn recover_chain(&self, successors: Vec<Successor>) {
        let settings = self.get_settings();
        let mut chain = Vec::from_iter(settings.successor.clone());
        for successor in successors.into_iter().rev() {
            let earlier = DirectorySettings {
                authorities: successor.authorities.clone(),
                testing_network: settings.testing_network,
                successor: Some(successor.clone()),
                edited_serial: 0,
            };
            if (chain.first()).is_some_and(|next| next.follows_version(&earlier.get_version()))
                && earlier.validate().is_ok()
            {
                chain.insert(0, successor);
            }
        }
        let mut chains = self.recovered_chains.lock();
        if chains.len() < MAX_RECOVERED_CHAIN_COUNT && !chains.contains(&chain) {
            chains.push(chain);
        }
    }

    /// Returns the authorities that each successor after `serial` has replaced, the latest first.
    pub fn list_replaced_authorities(&self, serial: u32) -> Vec<Vec<Identity>> {
        let chain = self.chain.lock();
        let mut identities = self.get_settings().get_identities();
        let successors = chain.iter().rev().map_while(|successor| {
            // Earlier entries may be those of another network, which this node has left.
            (successor.serial > serial && successor.get_identities() == identities).then(|| {
                identities = successor.predecessors.clone();
                identities.clone()
            })
        });
        successors.collect()
    }

    /// Adopts `successors` up to the first invalid one, and returns whether it adopted any.
    pub fn adopt_successors(&self, successors: &[Successor]) -> bool {
        let (origin, mut chain) = (self.origin.lock(), self.chain.lock());
        let previous_serial = self.get_settings().get_serial();
        let mut settings = self.get_settings();
        for successor in successors {
            let Some(next_settings) = settings.apply_successor(successor) else {
                break;
            };
            settings = Arc::new(next_settings);
            append_successor(&mut chain, successor);
        }
        let serial = settings.get_serial();
        if serial == previous_serial {
            return false;
        }
        save_chain(self.data_directory.as_deref(), &chain);
        let authority_count = settings.get_identities().len();
        tracing::info!(
            serial,
            authority_count,
            "adopted a successor of the network file"
        );
        origin.apply_edits(Arc::make_mut(&mut settings));
        self.settings.send_replace(settings);
        true
    }

    /// Records that a server with current lists has no successor after `serial`.
    pub fn confirm_serial(&self, serial: u32) {
        let mut origin = self.origin.lock();
        if origin.confirm_serial(serial)
            && let Some(directory) = &self.data_directory
        {
            origin.save_to(directory);
        }
    }

    /// Checks that `settings` are unchanged, or later ones of this network.
    pub fn check_reloadable(&self, settings: &DirectorySettings) -> Result<(), DirectoryError> {
        let (current, configured) = (self.get_settings(), self.configured_settings.lock().clone());
        let cause = if settings.has_same_authorities(&current) {
            return Ok(());
        } else if settings.edited_serial > 0 && !settings.has_same_authorities(&configured) {
            "was edited after it was signed; applying the edit requires a restart".to_owned()
        } else if settings.get_serial().max(settings.edited_serial) < configured.get_serial() {
            format!(
                "has serial {}, but serial {} is in effect; to return to earlier authorities, sign \
                 them as a new successor",
                settings.get_serial(),
                current.get_serial()
            )
        } else if settings.has_same_authorities(&configured)
            || settings.successor.as_ref().is_some_and(|successor| {
                self.chain.lock().contains(successor)
                    || current.apply_successor(successor).is_some()
            })
        {
            return Ok(());
        } else {
            "has other authorities, and is not a signed successor of the present ones; changing to \
             it requires a restart"
                .to_owned()
        };
        Err(DirectoryError::InvalidSetting {
            key: "network_file",
            cause,
        })
    }

    /// Adopts the successor in `settings` if it follows the present authorities. A signed file also
    /// ends the edits of addresses.
    pub fn reload_settings(&self, settings: &DirectorySettings) {
        self.adopt_successors(settings.successor.as_slice());
        *self.configured_settings.lock() = settings.clone();
        let mut origin = self.origin.lock();
        let new_origin = Origin::new(settings, Some(&origin), &self.chain.lock());
        if let Some(directory) = &self.data_directory
            && new_origin != *origin
        {
            new_origin.save_to(directory);
        }
        *origin = new_origin;
        let chain = self.chain.lock();
        let new_settings = origin.apply_chain(settings.clone(), &chain);
        let current = self.get_settings();
        if new_settings.get_version() == current.get_version()
            && new_settings.authorities != current.authorities
        {
            self.settings.send_replace(Arc::new(new_settings));
        }
    }
}

fn load_chain(data_directory: &DataDirectory) -> Result<Vec<Successor>, StorageError> {
    let path = data_directory.get_path().join(FILE_NAME);
    let chain: Vec<Successor> =
        (data_directory.load_state(FILE_NAME, FILE_VERSION)?).unwrap_or_default();
    // Skipping it would silently return the node to replaced authorities.
    if chain
        .iter()
        .any(|successor| successor.count_missing_signatures() > 0)
    {
        let cause = "a successor does not match its signatures".to_owned();
        return Err(StorageError::DamagedState { path, cause });
    }
    Ok(chain)
}

fn save_chain(data_directory: Option<&DataDirectory>, chain: &[Successor]) {
    if let Some(directory) = data_directory
        && let Err(error) = directory.save_state(FILE_NAME, FILE_VERSION, &chain)
    {
        tracing::warn!("{error}");
    }
}

fn append_successor(chain: &mut Vec<Successor>, successor: &Successor) {
    chain.retain(|earlier| earlier.serial < successor.serial);
    chain.push(successor.clone());
    chain.drain(..chain.len().saturating_sub(MAX_CHAIN_LENGTH));
}
