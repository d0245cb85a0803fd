//! The file that a network's operators share with its members.

use std::path::Path;

use finchway_directory::{AuthorityAddress, AuthoritySignature, DirectorySettings, Successor};
use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};
use serde_aux::serde_introspection::serde_introspect;

use crate::{
    ConfigError, ConfigFile, check_authority_addresses, check_authority_hosts,
    deserialize_authorities, locate_invalid_setting,
};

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
    #[serde(deserialize_with = "deserialize_authorities")]
    pub authorities: Vec<AuthorityAddress>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<AuthoritySignature>,
    /// Not signed: a cache can only withhold lists.
    #[serde(
        default,
        deserialize_with = "deserialize_authorities",
        skip_serializing_if = "Vec::is_empty"
    )]
    pub fallback_caches: Vec<AuthorityAddress>,
}

impl NetworkFile {
    /// Reads a file whose signatures may be incomplete.
    pub fn load_draft(path: &Path, allows_private_addresses: bool) -> Result<Self, ConfigError> {
        let file = ConfigFile::read(path)?;
        let draft = Self::parse(&file)?;
        check_authority_addresses(&file, &draft.authorities)?;
        check_authority_hosts(&file, &draft.authorities, allows_private_addresses)?;
        Ok(draft)
    }

    /// For a node without a configuration file. A network on loopback can only be a testing network.
    pub fn is_testing_network(path: &Path) -> Result<bool, ConfigError> {
        let authorities = Self::parse(&ConfigFile::read(path)?)?.authorities;
        Ok((authorities.iter()).all(|authority| authority.address.ip().is_loopback()))
    }

    /// Returns the relays from which a client with `reachable_ports` gets its first lists.
    pub fn load_fallback_caches(path: &Path) -> Result<Vec<AuthorityAddress>, ConfigError> {
        Ok(Self::parse(&ConfigFile::read(path)?)?.fallback_caches)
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
        if let Err(error) = check_authority_addresses(&file, &authorities)
            .and_then(|()| check_authority_hosts(&file, &authorities, testing_network))
        {
            tracing::warn!("{error}");
        }
        let mut settings = DirectorySettings {
            authorities: authorities.clone(),
            testing_network,
            successor: (serial > 0).then_some(Successor {
                serial,
                predecessors,
                authorities,
                signatures,
            }),
            edited_serial: 0,
        };
        if settings
            .successor
            .take_if(|successor| successor.is_edited())
            .is_some()
        {
            settings.edited_serial = serial;
            tracing::warn!(
                "network file {path:?} was edited after it was signed; its authorities apply to \
                 this node only, like those of an unsigned file"
            );
        }
        locate_invalid_setting(&file, settings.validate())?;
        Ok(settings)
    }

    /// With edited addresses, the result is an edited signed file, which overrides its successor.
    pub fn format_with_caches(
        settings: DirectorySettings,
        fallback_caches: Vec<AuthorityAddress>,
    ) -> String {
        let (serial, predecessors, signatures) = settings
            .successor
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
            fallback_caches,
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

#[cfg(test)]
mod tests {
    use finchway_protocol::identity::IdentityKey;

    use super::*;

    #[test]
    fn edited_address_loads_from_a_signed_file_but_not_from_a_draft() {
        let keys = [(); 3].map(|()| IdentityKey::generate());
        let authorities = keys.iter().zip(9001..).map(|(key, port)| AuthorityAddress {
            address: ([127, 0, 0, 1], port).into(),
            identity: key.get_identity(),
        });
        let mut settings = DirectorySettings::new(authorities.collect(), true);
        settings.successor = Some(Successor::new(&settings, settings.authorities.clone()));
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut sign_and_edit = |key| {
            settings.successor.as_mut().unwrap().add_signature(key);
            let text = NetworkFile::format_with_caches(settings.clone(), Vec::new());
            std::fs::write(&file, text.replace(":9002", ":9102")).unwrap();
            NetworkFile::load_settings(file.path(), true)
        };
        let message = sign_and_edit(&keys[0]).unwrap_err().to_string();
        assert!(message.contains("signatures: needs 2 more"), "{message}");
        let edited = sign_and_edit(&keys[1]).unwrap();
        assert_eq!(edited.authorities[1].address.port(), 9102);
        assert_eq!(edited.successor, None);
        assert_eq!(edited.edited_serial, 1);

        settings.authorities = edited.authorities.clone();
        std::fs::write(&file, NetworkFile::format_with_caches(settings, Vec::new())).unwrap();
        let shown = NetworkFile::load_settings(file.path(), true).unwrap();
        assert_eq!(shown, edited);
    }
}
