//! The file that a network's operators share with its members.

use std::path::Path;

use finchway_config::{ConfigError, ConfigFile};
use finchway_directory::{AuthorityAddress, AuthoritySignature, DirectorySettings, Successor};
use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};
use serde_aux::serde_introspection::serde_introspect;

use super::sections::{check_authority_addresses, locate_invalid_setting};

const FORMAT_VERSION: u32 = 1;
const HEADER: &str =
    "# A Finchway network. To join it, set network_file to the path of this file.\n";

#[derive(Deserialize, Serialize)]
pub struct NetworkFile {
    version: Option<u32>,
    #[serde(default)]
    pub serial: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<Identity>,
    pub authorities: Vec<AuthorityAddress>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<AuthoritySignature>,
}

impl NetworkFile {
    /// Reads a file whose signatures may be incomplete.
    pub fn load_draft(path: &Path) -> Result<Self, ConfigError> {
        let file = ConfigFile::read(path)?;
        let draft = Self::parse(&file)?;
        check_authority_addresses(&file, &draft.authorities)?;
        Ok(draft)
    }

    pub fn load_settings(
        path: &Path,
        testing_network: bool,
    ) -> Result<DirectorySettings, ConfigError> {
        let file = ConfigFile::read(path)?;
        let Self {
            serial,
            predecessors,
            authorities,
            signatures,
            ..
        } = Self::parse(&file)?;
        // The file may be signed, so this node's operator cannot correct it.
        if let Err(error) = check_authority_addresses(&file, &authorities) {
            tracing::warn!("{error}");
        }
        let settings = DirectorySettings {
            authorities: authorities.clone(),
            testing_network,
            successor: (serial > 0).then_some(Successor {
                serial,
                predecessors,
                authorities,
                signatures,
            }),
        };
        locate_invalid_setting(&file, settings.validate())?;
        Ok(settings)
    }

    pub fn format_settings(settings: DirectorySettings) -> String {
        let (serial, predecessors, signatures) = settings
            .successor
            // Its signatures do not cover addresses that the operator has edited since.
            .filter(|successor| successor.authorities == settings.authorities)
            .map(|successor| {
                (
                    successor.serial,
                    successor.predecessors,
                    successor.signatures,
                )
            })
            .unwrap_or_default();
        let file = Self {
            version: Some(FORMAT_VERSION),
            serial,
            predecessors,
            authorities: settings.authorities,
            signatures,
        };
        HEADER.to_owned() + &toml::to_string_pretty(&file).expect("a network file is valid TOML")
    }

    fn parse(file: &ConfigFile) -> Result<Self, ConfigError> {
        file.check_keys(serde_introspect::<Self>())?;
        let network: Self = file.parse()?;
        if network
            .version
            .is_some_and(|version| version != FORMAT_VERSION)
        {
            return Err(file.reject_key(
                "version",
                format!("expected {FORMAT_VERSION}; a later format needs a later finchway"),
            ));
        }
        locate_invalid_setting(
            file,
            DirectorySettings::new(network.authorities.clone(), false).validate(),
        )?;
        Ok(network)
    }
}
