//! The client of one user, whom the other commands find without `--config`.

use std::{
    env,
    fs::{self, DirBuilder},
    io::Write,
    os::unix::fs::DirBuilderExt,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use atomic_write_file::AtomicWriteFile;
use finchway_config::{Address, NetworkFile};

use crate::status::is_daemon_running;

const CONFIG_FILE_NAME: &str = "client.toml";
const HEADER: &str = "# `finchway client --network` replaces this file at each start. To change it, copy it to \
                      ~/.config/finchway/client.toml, and pass that with --config.\n";

/// Follows the XDG Base Directory Specification, which ignores a relative path.
fn find_user_directory(variable: &str, default_directory: &str) -> Option<PathBuf> {
    let directory = env::var_os(variable)
        .map(PathBuf::from)
        .filter(|path| path.is_absolute());
    let directory = directory.or_else(|| Some(env::home_dir()?.join(default_directory)))?;
    Some(directory.join("finchway"))
}

pub fn find_state_directory() -> Option<PathBuf> {
    find_user_directory("XDG_STATE_HOME", ".local/state")
}

fn find_generated_path() -> Option<PathBuf> {
    Some(find_state_directory()?.join(CONFIG_FILE_NAME))
}

/// Returns the paths of the user's own file and of the generated one. Neither may exist.
pub fn list_user_config_paths() -> impl Iterator<Item = PathBuf> {
    find_user_directory("XDG_CONFIG_HOME", ".config")
        .map(|directory| directory.join(CONFIG_FILE_NAME))
        .into_iter()
        .chain(find_generated_path())
}

/// Generates the file of `finchway client --network`, and returns its path.
pub fn write_user_config(network_file: &Path, socks_listen: &[Address]) -> Result<PathBuf> {
    let is_testing_network = NetworkFile::is_testing_network(network_file)?;
    let path = find_generated_path()
        .context("cannot find a state directory; set HOME or XDG_STATE_HOME")?;
    ensure!(
        !is_daemon_running(&path).unwrap_or(false),
        "the client of {path:?} is already running; a second one needs a configuration file"
    );
    // A test network must not replace the guards of a real one.
    let directory_name = if is_testing_network {
        "testing-client"
    } else {
        "client"
    };
    let data_directory = path::absolute(path.with_file_name(directory_name))?;
    let mut table = toml::Table::new();
    for (key, path) in [
        ("data_directory", data_directory),
        ("network_file", path::absolute(network_file)?),
    ] {
        let text = path
            .to_str()
            .with_context(|| format!("{path:?} is not valid UTF-8"))?;
        table.insert(key.to_owned(), text.into());
    }
    table.insert("testing_network".to_owned(), is_testing_network.into());
    table.insert(
        "socks_listen".to_owned(),
        toml::Value::try_from(socks_listen)?,
    );
    let text = format!("{HEADER}{table}");
    // A restart needs no room on the disk.
    if fs::read_to_string(&path).is_ok_and(|previous| previous == text) {
        return Ok(path);
    }
    let write_file = || {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path.with_file_name(""))?;
        let mut file = AtomicWriteFile::open(&path)?;
        file.write_all(text.as_bytes())?;
        file.commit()
    };
    write_file().with_context(|| format!("cannot write {path:?}"))?;
    Ok(path)
}
