//! Varies a scenario file through named cases and `KEY=VALUE` assignments.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use toml::{Table, Value};

/// The value that removes a key or an array element.
const REMOVAL_VALUE: &str = "none";

/// A command-line argument of the form `FILE[:OVERRIDE]...`.
#[derive(Clone, Debug)]
pub struct ScenarioSource {
    pub path: PathBuf,
    /// Each is the name of one of the file's `cases`, or `KEY=VALUE`.
    pub overrides: Vec<String>,
}

impl FromStr for ScenarioSource {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        let is_plain_path = Path::new(text).exists();
        let mut parts = text.split(|character| character == ':' && !is_plain_path);
        Ok(Self {
            path: parts.next().unwrap_or_default().into(),
            overrides: parts.map(str::to_owned).collect(),
        })
    }
}

impl ScenarioSource {
    /// Returns the file's stem followed by the overrides.
    pub fn format_name(&self) -> String {
        let stem = self.path.file_stem().unwrap_or_default().to_string_lossy();
        [&[stem.into_owned()], &self.overrides[..]]
            .concat()
            .join(":")
    }
}

/// Applies `text`, a case's name or `KEY=VALUE`, to the parsed file `root`.
pub(super) fn apply_override(root: &mut Value, text: &str) -> Result<(), String> {
    if let Some((key, value)) = text.split_once('=') {
        return assign_value(root, key, &value.parse().unwrap_or(value.into()));
    }
    let cases = root.get("cases").and_then(Value::as_table);
    let cases = cases.cloned().unwrap_or_default();
    let case = cases.get(text).and_then(Value::as_table).ok_or_else(|| {
        let names = Vec::from_iter(cases.keys());
        format!("expected KEY=VALUE or one of the cases {names:?}")
    })?;
    apply_assignments(root, case)
}

/// Applies `assignments` in the order of their keys, so `*` precedes any name.
pub(super) fn apply_assignments(root: &mut Value, assignments: &Table) -> Result<(), String> {
    BTreeMap::from_iter(assignments)
        .into_iter()
        .try_for_each(|(key, value)| assign_value(root, key, value))
}

/// Sets the dotted `key` below `parent`. In an array, a part of `key` selects elements.
fn assign_value(parent: &mut Value, key: &str, value: &Value) -> Result<(), String> {
    let (first, rest) = key.split_once('.').unwrap_or((key, ""));
    match parent {
        Value::Table(table) if rest.is_empty() => assign_entry(table, first, value),
        Value::Table(table) => match table.entry(first).or_insert(Table::new().into()) {
            // The keys of `targets` contain dots.
            Value::Table(targets) if first == "targets" => assign_entry(targets, rest, value),
            child => assign_value(child, rest, value)?,
        },
        Value::Array(elements) => {
            let indices: Vec<_> = (0..elements.len())
                .filter(|&index| first.parse() == Ok(index) || is_selected(&elements[index], first))
                .collect();
            match value {
                Value::Table(element) if indices.is_empty() && rest.is_empty() => {
                    let mut element = element.clone();
                    element.insert("name".to_owned(), first.into());
                    elements.push(element.into());
                }
                _ if indices.is_empty() => return Err(format!("{first:?} selects nothing")),
                _ => {}
            }
            for index in indices.into_iter().rev() {
                match value {
                    _ if !rest.is_empty() => assign_value(&mut elements[index], rest, value)?,
                    Value::String(text) if text == REMOVAL_VALUE => drop(elements.remove(index)),
                    Value::Table(entries) => apply_assignments(&mut elements[index], entries)?,
                    _ => {
                        return Err(format!(
                            "expected a table or {REMOVAL_VALUE:?} for {first:?}"
                        ));
                    }
                }
            }
        }
        _ => return Err(format!("the value {parent} has no key {first:?}")),
    }
    Ok(())
}

fn assign_entry(table: &mut Table, key: &str, value: &Value) {
    match value.as_str() {
        Some(REMOVAL_VALUE) => table.remove(key),
        _ => table.insert(key.to_owned(), value.clone()),
    };
}

/// `selector` is `*`, a name, a label, or `relays` for every node that has roles.
fn is_selected(element: &Value, selector: &str) -> bool {
    let labels = element.get("labels").and_then(Value::as_array);
    let mut names = labels.into_iter().flatten().chain(element.get("name"));
    selector == "*"
        || (selector == "relays" && element.get("roles").is_some())
        || names.any(|name| name.as_str() == Some(selector))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"
        nodes = [{ name = "a", roles = ["exit"], fifo = "1 s" }, { name = "b", labels = ["far"] }]
        cases.slow = { "nodes.far.uplink" = "1 Mbit/s", "targets.bulk.x.jain_index" = { min = 1 } }
    "#;

    fn override_file(text: &str) -> Result<Value, String> {
        let mut root = Value::Table(FILE.parse().unwrap());
        apply_override(&mut root, text).map(|()| root)
    }

    #[test]
    fn assignments_select_change_add_and_remove_elements() {
        let (first, second) = (
            "name = 'a', roles = ['exit']",
            "name = 'b', labels = ['far']",
        );
        for (text, expected) in [
            (
                "nodes.*.fifo=5 ms",
                format!("[{{{first}, fifo = '5 ms'}}, {{{second}, fifo = '5 ms'}}]"),
            ),
            (
                "nodes.relays.fifo=none",
                format!("[{{{first}}}, {{{second}}}]"),
            ),
            (
                "nodes.0={fifo = 'none', count = 2}",
                format!("[{{{first}, count = 2}}, {{{second}}}]"),
            ),
            ("nodes.a=none", format!("[{{{second}}}]")),
            (
                "nodes.c={}",
                format!("[{{{first}, fifo = '1 s'}}, {{{second}}}, {{name = 'c'}}]"),
            ),
        ] {
            assert_eq!(
                override_file(text).unwrap()["nodes"],
                expected.parse().unwrap()
            );
        }
    }

    #[test]
    fn case_applies_all_its_assignments() {
        let root = override_file("slow").unwrap();
        assert_eq!(root["nodes"][1]["uplink"], "1 Mbit/s".into());
        assert_eq!(root["targets"]["bulk.x.jain_index"]["min"], 1.into());
    }

    #[test]
    fn unknown_case_or_selector_is_rejected() {
        assert!(override_file("fast").unwrap_err().contains("[\"slow\"]"));
        assert!(
            override_file("nodes.c.count=2")
                .unwrap_err()
                .contains("selects nothing")
        );
    }
}
