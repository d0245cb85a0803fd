//! One of the systems that a sweep compares.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Variant {
    pub name: String,
    /// Replaces the harness as the daemons' program.
    pub binary: Option<PathBuf>,
    pub environment: Vec<(String, String)>,
    /// For `testnet run`.
    pub options: Vec<String>,
}

/// Parses `NAME=[VARIABLE=VALUE]... PROGRAM [OPTION]...`, or a `PROGRAM` that is also the name.
impl FromStr for Variant {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, command) = text.split_once('=').unwrap_or((text, text));
        ensure!(!name.is_empty(), "NAME is empty");
        let words = shlex::split(command).context("a quotation mark is not closed")?;
        let assignments = words.iter().map_while(|word| word.split_once('='));
        let environment: Vec<_> = assignments
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
            .collect();
        let (program, options) = words[environment.len()..]
            .split_first()
            .context("PROGRAM is missing")?;
        let mut variant = Self {
            name: name.to_owned(),
            binary: None,
            environment,
            options: options.to_vec(),
        };
        match program.as_str() {
            "this" => {}
            "tor" | "tor-tuned" => variant.options.push(format!("--system={program}")),
            path if Path::new(path).is_file() => variant.binary = Some(path.into()),
            _ => bail!("{program:?} is neither a file nor `this`, `tor` or `tor-tuned`"),
        }
        Ok(variant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variant_has_environment_program_and_options() {
        let expected = Variant {
            name: "old".into(),
            binary: Some("/bin/sh".into()),
            environment: vec![("A".into(), "1 2".into())],
            options: vec!["--scheduler=kist".into()],
        };
        let variant: Variant = "old=A='1 2' /bin/sh --scheduler=kist".parse().unwrap();
        assert_eq!(variant, expected);
        assert_eq!(Variant::from_str("tor").unwrap().options, ["--system=tor"]);
        for text in ["old=A=1", "=this", "old=/missing"] {
            assert!(Variant::from_str(text).is_err(), "{text}");
        }
    }
}
