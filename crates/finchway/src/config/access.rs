//! `upstream_proxy` and `bridges`. Their values are secrets, which serde's own errors would quote.

use std::collections::BTreeMap;

use finchway_client::{Bridge, UpstreamProxy};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use toml::{Table, Value};

const BRIDGE_KEYS: [&str; 4] = ["transport", "address", "guard", "arguments"];

pub struct ProxyUrl(pub UpstreamProxy);

/// Tables or pasted lines, in an array or alone.
#[derive(Default)]
pub struct BridgeList(pub Vec<Bridge>);

impl<'de> Deserialize<'de> for ProxyUrl {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = Value::deserialize(deserializer)?;
        let result = value.as_str().unwrap_or_default().parse();
        result.map(Self).map_err(de::Error::custom)
    }
}

impl Serialize for ProxyUrl {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for BridgeList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bridges = match Value::deserialize(deserializer)? {
            Value::Array(entries) => {
                let results = entries.iter().zip(1..).map(|(entry, number)| {
                    parse_entry(entry).map_err(|cause| format!("entry {number} {cause}"))
                });
                Result::<Vec<_>, _>::from_iter(results).map(|bridges| bridges.concat())
            }
            entry => parse_entry(&entry),
        };
        bridges.map(Self).map_err(de::Error::custom)
    }
}

impl Serialize for BridgeList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|bridge| format!("{bridge} (redacted)")))
    }
}

/// A misplaced `bridges` or `upstream_proxy` can be among the entries.
pub fn deserialize_transport_programs<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, Vec<String>>, D::Error> {
    let entries = Table::deserialize(deserializer)?.into_iter();
    let programs = entries.map(|(name, value)| match value.try_into() {
        Ok(command) => Ok((name, command)),
        Err(_) => Err(de::Error::custom(format!(
            "{name:?} is not an array of strings; a top-level key belongs before the first table"
        ))),
    });
    programs.collect()
}

fn parse_entry(entry: &Value) -> Result<Vec<Bridge>, String> {
    match entry {
        Value::String(text) => Bridge::parse_lines(text),
        Value::Table(table) => Ok(vec![parse_table(table)?]),
        _ => Err("is neither a table nor a bridge line".to_owned()),
    }
}

fn parse_table(table: &Table) -> Result<Bridge, String> {
    if (table.iter()).any(|(key, value)| !BRIDGE_KEYS.contains(&key.as_str()) || !value.is_str()) {
        let keys = BRIDGE_KEYS.join(", ");
        return Err(format!(
            "has an unknown key or type, expected strings as {keys}"
        ));
    }
    let [transport, address, guard, arguments] =
        BRIDGE_KEYS.map(|key| table.get(key).and_then(Value::as_str));
    Bridge::from_fields(
        transport,
        address.ok_or("lacks address")?,
        guard.ok_or("lacks guard, the identity of the relay behind the bridge")?,
        arguments.unwrap_or_default(),
    )
}
