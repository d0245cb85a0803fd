//! Path selection: persistent guards, and middles and exits drawn by weight.

mod position;
pub mod sample;
mod search;

use std::{net::IpAddr, sync::Arc};

use finchway_protocol::identity::Identity;
use finchway_storage::DataDirectory;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

pub use self::position::PositionWeights;
use self::{
    sample::{GUARD_RULES, RESUME_MIDDLE_RULES, Sample},
    search::PathSearch,
};
use crate::{DirectoryError, NetworkView, RelayRecord, time::get_unix_time};

const STATE_FILE_NAME: &str = "guards.json";
const STATE_VERSION: u32 = 1;

/// The guard, the middle and the exit.
pub type Path = [Arc<RelayRecord>; 3];

/// Relays that the user has named for each position. Circuits are spread evenly over them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathSettings {
    /// Other guards serve only while all of these are unlisted or unusable.
    pub guards: Vec<Identity>,
    /// If not empty, no other relay serves as a middle.
    pub middles: Vec<Identity>,
    /// If not empty, no other relay serves as an exit.
    pub exits: Vec<Identity>,
}

#[derive(Clone, Debug)]
pub enum ExitRequirement {
    /// An exit that is likely to suit a future stream.
    General,
    /// An exit whose policy allows the destination. `address` is `None` for a hostname.
    Destination { address: Option<IpAddr>, port: u16 },
    /// The exit that holds a detached stream, whether or not it is still listed and usable.
    Fixed(Arc<RelayRecord>),
}

pub struct PathRequest<'a> {
    pub exit: ExitRequirement,
    /// A relay can force a resume, and each new middle is another chance to discover the guard. So
    /// a resume draws its middle from a small, slowly changing set.
    pub is_resume: bool,
    /// Tried first, if it is one of the client's usable guards.
    pub preferred_guard: Option<Identity>,
    /// Returns `false` for a relay that has recently failed or refused a circuit.
    pub is_relay_usable: &'a dyn Fn(&Identity) -> bool,
    /// Returns `false` if the link from the first relay to the second has recently failed.
    pub is_link_usable: &'a dyn Fn(&Identity, &Identity) -> bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PathError {
    #[error("the directory does not list a guard, a middle and an exit")]
    NoDirectory,
    #[error("no exit's policy allows the destination")]
    NoExitAllows,
    #[error("no three usable relays of different families and subnets form a path")]
    NoPath,
}

/// One client's guards and path selection.
///
/// Failures never change the guards; only the directory and the passing of months do. So neither a
/// local outage nor a network that blocks guards selectively can steer the client to new ones.
pub struct PathSelector {
    settings: PathSettings,
    /// Rotates the configured guards. TCP divides the client's downlink among its links, so their
    /// circuits get equal shares only if the links carry equally many.
    selection_count: usize,
    samples: Samples,
    data_directory: Option<Arc<DataDirectory>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Samples {
    guards: Sample,
    resume_middles: Sample,
}

impl PathSelector {
    /// With a `data_directory`, the guards persist across restarts.
    pub fn new(
        settings: PathSettings,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Self, DirectoryError> {
        let samples = match &data_directory {
            Some(directory) => directory.load_state(STATE_FILE_NAME, STATE_VERSION)?,
            None => None,
        };
        let mut selector = Self {
            settings: PathSettings::default(),
            selection_count: 0,
            samples: samples.unwrap_or_default(),
            data_directory,
        };
        selector.reload(settings);
        Ok(selector)
    }

    pub fn reload(&mut self, settings: PathSettings) {
        self.settings = settings;
        // The first guard serves the directory, and many clients may have the same configuration.
        self.settings.guards.shuffle(&mut rand::rng());
    }

    /// Returns the configured guards, then the sampled ones in order of preference.
    pub fn get_guards(&self) -> Vec<Identity> {
        let configured = &self.settings.guards;
        let sampled = self
            .samples
            .guards
            .iter_identities()
            .filter(|guard| !configured.contains(guard));
        configured.iter().chain(sampled).copied().collect()
    }

    /// Draws a path. In the rare call that changes the guards, it blocks to save them.
    pub fn select_path(
        &mut self,
        view: &NetworkView,
        request: &PathRequest<'_>,
    ) -> Result<Path, PathError> {
        if view.is_usable() {
            self.update_samples(view);
        } else if !matches!(request.exit, ExitRequirement::Fixed(_)) {
            return Err(PathError::NoDirectory);
        }
        self.selection_count = self.selection_count.wrapping_add(1);
        let resume_middles: Vec<_>;
        let middles = if request.is_resume && self.settings.middles.is_empty() {
            resume_middles = self
                .samples
                .resume_middles
                .iter_identities()
                .copied()
                .collect();
            &resume_middles
        } else {
            &self.settings.middles
        };
        let search = PathSearch {
            view,
            request,
            middles,
            exits: &self.settings.exits,
        };
        search.find_path(&self.order_guards(view, request))
    }

    /// Returns the guards that this request may use, in the order in which to try them.
    fn order_guards<'a>(
        &self,
        view: &'a NetworkView,
        request: &PathRequest<'_>,
    ) -> Vec<&'a Arc<RelayRecord>> {
        let find_usable = |identity: &Identity| {
            view.get_relay(identity)
                .filter(|relay| relay.roles.guard && (request.is_relay_usable)(identity))
        };
        let mut guards: Vec<_> = self
            .settings
            .guards
            .iter()
            .filter_map(find_usable)
            .collect();
        if let Some(first_index) = self.selection_count.checked_rem(guards.len()) {
            guards.rotate_left(first_index);
        } else {
            guards.extend(
                self.samples
                    .guards
                    .iter_identities()
                    .filter_map(find_usable),
            );
        }
        guards.sort_by_key(|guard| Some(guard.identity) != request.preferred_guard);
        guards
    }

    fn update_samples(&mut self, view: &NetworkView) {
        let now = get_unix_time();
        let has_changed = self.samples.guards.update_members(view, &GUARD_RULES, now)
            | self
                .samples
                .resume_middles
                .update_members(view, &RESUME_MIDDLE_RULES, now);
        if has_changed
            && let Some(directory) = &self.data_directory
            && let Err(error) = directory.save_state(STATE_FILE_NAME, STATE_VERSION, &self.samples)
        {
            tracing::warn!("{error}; the guards may change at the next restart");
        }
    }
}
