//! The checks that decide a sweep's exit status, and those that known bugs fail.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use serde::Deserialize;

use super::results::RunResult;
use crate::report::INTEGRITY_CHECK_NAMES;
use crate::scenario::ScenarioSource;

/// The pattern that selects every check. Any other selects those whose name contains it.
const WILDCARD: &str = "*";

/// Check patterns by `FILE[:OVERRIDE]...`.
type PatternTable = BTreeMap<String, Vec<String>>;

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    must_pass: PatternTable,
    expected_failures: PatternTable,
}

pub struct Verdict {
    pub text: String,
    pub has_passed: bool,
}

impl Expectations {
    pub fn list_scenarios(&self) -> impl Iterator<Item = ScenarioSource> {
        let keys = self.must_pass.keys().chain(self.expected_failures.keys());
        BTreeSet::from_iter(keys)
            .into_iter()
            .map(|key| parse_source(key))
    }

    /// A scenario that has no entry must pass every check. `overrides` are those of all runs.
    pub fn judge_results(&self, results: &[RunResult], overrides: &[String]) -> Verdict {
        let mut results = Vec::from_iter(results);
        results.sort_by_key(|run| &run.key);
        let (mut text, mut failures) = (String::new(), String::new());
        for run in results {
            let key = &run.key;
            if let Some(error) = &run.error {
                let _ = writeln!(failures, "FAILED {key}: {error}");
                continue;
            }
            let [required, expected] = [&self.must_pass, &self.expected_failures]
                .map(|table| find_patterns(table, overrides, &key.scenario));
            let is_listed = required.is_some() || expected.is_some();
            let [required, expected] = [required, expected].map(Option::unwrap_or_default);
            for pattern in required.iter().chain(expected) {
                if !run.check_names.iter().any(|name| is_match(pattern, name)) {
                    let _ = writeln!(failures, "FAILED {key}: no check matches {pattern:?}");
                }
            }
            for (name, detail) in &run.failed_checks {
                let is_in = |patterns: &[String]| patterns.iter().any(|text| is_match(text, name));
                let (output, label) = if INTEGRITY_CHECK_NAMES.contains(&name.as_str()) {
                    (&mut failures, "FAILED")
                } else if is_in(expected) {
                    (&mut text, "Known bug showed in")
                } else if is_in(required) || !is_listed {
                    (&mut failures, "FAILED")
                } else {
                    (&mut text, "Optional check missed in")
                };
                let _ = writeln!(output, "{label} {key}: {name}: {detail}");
            }
            for pattern in expected {
                if !run.failed_checks.keys().any(|name| is_match(pattern, name)) {
                    let _ = writeln!(
                        text,
                        "Known bug did not show in {key}: {pattern:?} passed. If it passes with \
                         many seeds, the bug is gone: move it to must_pass"
                    );
                }
            }
        }
        Verdict {
            has_passed: failures.is_empty(),
            text: text + &failures,
        }
    }
}

fn parse_source(key: &str) -> ScenarioSource {
    let Ok(source) = key.parse();
    source
}

fn find_patterns<'a>(
    table: &'a PatternTable,
    overrides: &[String],
    scenario_name: &str,
) -> Option<&'a [String]> {
    let (_, patterns) = table.iter().find(|(key, _)| {
        let mut source = parse_source(key);
        source.overrides.extend_from_slice(overrides);
        source.format_name() == scenario_name
    })?;
    Some(patterns)
}

fn is_match(pattern: &str, check_name: &str) -> bool {
    pattern == WILDCARD || check_name.contains(pattern)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use anyhow::anyhow;
    use finchway_config::{ConfigFile, load_file};
    use serde_json::json;

    use super::*;
    use crate::scenario::Scenario;
    use crate::sweep::results::RunKey;

    const TABLE: &str = r#"
        must_pass = { "a/strict.toml" = ["*"], "partial.toml:case" = ["P4"], "typo.toml" = ["P9"] }
        expected_failures = { "buggy.toml" = ["P3"] }
    "#;

    fn create_result(scenario: &str, report: anyhow::Result<serde_json::Value>) -> RunResult {
        let key = RunKey {
            scenario: format!("{scenario}:a=1"),
            ..RunKey::default()
        };
        RunResult::new(key, 0, Duration::ZERO, report)
    }

    fn judge_result(result: RunResult) -> Verdict {
        let expectations: Expectations = toml::from_str(TABLE).unwrap();
        expectations.judge_results(&[result], &["a=1".to_owned()])
    }

    fn judge_failure(scenario: &str, failed_name: &str) -> Verdict {
        let names = INTEGRITY_CHECK_NAMES.iter().chain(&["P3: a", "P4: b"]);
        let checks = names.map(|&name| json!({ "name": name, "passed": name != failed_name }));
        let report = json!({ "checks": Vec::from_iter(checks) });
        judge_result(create_result(scenario, Ok(report)))
    }

    #[test]
    fn only_required_checks_fail_a_sweep() {
        for (scenario, failed_name, expected) in [
            ("strict", "", true),
            ("strict", "P3: a", false),
            ("unlisted", "P3: a", false),
            ("partial:case", "P3: a", true),
            ("partial:case", "P4: b", false),
            ("buggy", "P4: b", true),
            ("typo", "", false),
        ] {
            let Verdict { has_passed, text } = judge_failure(scenario, failed_name);
            assert_eq!(has_passed, expected, "{scenario}: {text}");
        }
    }

    #[test]
    fn expected_failure_reports_either_outcome_and_passes() {
        for (failed_name, expected) in [("P3: a", "bug showed"), ("", "bug did not show")] {
            let Verdict { has_passed, text } = judge_failure("buggy", failed_name);
            assert!(has_passed && text.contains(expected), "{text}");
        }
    }

    #[test]
    fn wrong_bytes_crashes_and_missing_reports_fail_every_scenario() {
        for scenario in ["buggy", "partial:case"] {
            for name in INTEGRITY_CHECK_NAMES {
                assert!(!judge_failure(scenario, name).has_passed, "{name}");
            }
            assert!(!judge_result(create_result(scenario, Err(anyhow!("no report")))).has_passed);
        }
    }

    #[test]
    fn shipped_table_names_valid_scenarios() {
        let root = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
        let expectations: Expectations = load_file(root.join("scripts/promises.toml")).unwrap();
        for source in expectations.list_scenarios() {
            let file = ConfigFile::read(&root.join(&source.path)).unwrap();
            Scenario::parse(&file, &source.overrides).unwrap();
        }
    }
}
