//! Reads a scenario file, with what it extends and its overrides.

use finchway_config::{ConfigError, ConfigFile};
use serde::Deserialize;

use super::{Scenario, overrides, validation};

impl Scenario {
    /// Reads and validates the scenario at `path`.
    #[cfg(test)]
    pub fn load(path: &std::path::Path) -> Result<Self, ConfigError> {
        Self::parse(&ConfigFile::read(path)?, &[])
    }

    /// Applies `overrides`, each a case's name or `KEY=VALUE`, to `file` and validates the result.
    pub fn parse(file: &ConfigFile, overrides: &[String]) -> Result<Self, ConfigError> {
        let mut scenario: Self = file.parse()?;
        if !(overrides.is_empty() && scenario.set.is_empty() && scenario.extends.is_none()) {
            let deserialize = |root: &toml::Value| {
                Self::deserialize(root.clone()).map_err(|error| error.message().to_owned())
            };
            let mut root = toml::Value::Table(scenario.inherit_keys(file)?);
            scenario = overrides::apply_assignments(&mut root, &scenario.set)
                .and_then(|()| deserialize(&root))
                .map_err(|cause| file.reject_key("set", cause))?;
            for text in overrides {
                scenario = overrides::apply_override(&mut root, text)
                    .and_then(|()| deserialize(&root))
                    .map_err(|cause| file.reject_key(&format!("override `{text}`"), cause))?;
            }
        }
        validation::validate_scenario(&scenario)
            .map_err(|(key, cause)| file.reject_key(&key, cause))?;
        Ok(scenario)
    }

    /// Returns the keys of `file`, from which this scenario was parsed, and those of `extends`.
    fn inherit_keys(&self, file: &ConfigFile) -> Result<toml::Table, ConfigError> {
        let Some(path) = &self.extends else {
            return file.parse();
        };
        let base_file = ConfigFile::read(&file.resolve_path(path))?;
        let mut base: Self = base_file.parse()?;
        if base.extends.is_some() || !base.set.is_empty() {
            return Err(file.reject_key("extends", "expected a file without `extends` or `set`"));
        }
        base.cases.extend(self.cases.clone());
        let mut table: toml::Table = base_file.parse()?;
        table.extend(file.parse::<toml::Table>()?);
        table.insert("cases".to_owned(), base.cases.into());
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::random::{draw_fault_scenario, draw_scenario};

    fn load_text(text: &str) -> Result<Scenario, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        Scenario::load(file.path())
    }

    #[test]
    fn shipped_scenarios_are_valid() {
        let entries =
            fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
        let paths: Vec<_> = entries
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_file())
            .collect();
        assert!(!paths.is_empty());
        for path in paths {
            let file = ConfigFile::read(&path).unwrap();
            for case in Scenario::load(&path).unwrap().cases.into_keys() {
                Scenario::parse(&file, &[case]).unwrap();
            }
        }
    }

    #[test]
    fn extension_inherits_keys_and_cases_and_cannot_extend_itself() {
        let directory = tempfile::tempdir().unwrap();
        let base = [
            include_str!("../demo.toml"),
            "cases.few = { 'workloads.chat.count' = 3 }",
        ]
        .concat();
        fs::write(directory.path().join("base.toml"), base).unwrap();
        let parse_extension = |base_name| {
            let path = directory.path().join("derived.toml");
            let text = format!(
                "\u{feff}extends = '{base_name}'\r\nset = {{ 'workloads.*.count' = 7 }}\r\n"
            );
            fs::write(&path, text).unwrap();
            Scenario::parse(&ConfigFile::read(&path).unwrap(), &["few".to_owned()])
        };
        let workloads = parse_extension("base.toml").unwrap().workloads;
        assert_eq!((workloads[0].count, workloads[1].count), (3, 7));
        let message = parse_extension("derived.toml").unwrap_err().to_string();
        assert!(
            message.contains("extends: expected a file without"),
            "{message}"
        );
    }

    #[test]
    fn random_scenarios_are_valid_and_reproducible() {
        for seed in 0..50 {
            for draw in [draw_scenario, draw_fault_scenario] {
                let text = toml::to_string(&draw(seed)).unwrap();
                assert_eq!(
                    toml::to_string(&load_text(&text).unwrap()),
                    toml::to_string(&draw(seed))
                );
            }
        }
    }

    #[test]
    fn rejection_names_the_key_and_the_cause() {
        let cases = [
            (
                "version = 1",
                "version = 2",
                "version: expected `version = 1`",
            ),
            (
                "name = \"server\"",
                "name = \"../server\"",
                "nodes[5].name: expected 1 to 64 ASCII",
            ),
            (
                "name = \"server\"",
                "name = \"web\"",
                "workloads[0].to: \"server\" names no node",
            ),
            (
                "name = \"server\"",
                "name = \"client1\"",
                "\"client1\" occurs twice",
            ),
            (
                "count = 2,",
                "count = 0,",
                "nodes[4].count: expected a value from 1",
            ),
            (
                "count = 2,",
                "exits = [\"guard\"],",
                "\"guard\" names no relay with the role exit",
            ),
            (
                "count = 2,",
                "loss_percent = nan,",
                "loss_percent: expected a value from 0 to 100",
            ),
            (
                "count = 40",
                "interval = [\"2 s\", \"1 s\"]",
                "interval: expected [minimum, maximum]",
            ),
            ("count = 20", "from = \"exit\"", "\"exit\" is not a client"),
        ];
        for (original, replacement, expected) in cases {
            let text = include_str!("../demo.toml").replace(original, replacement);
            let message = load_text(&text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
