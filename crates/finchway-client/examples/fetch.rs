//! Prints a web server's response: `cargo run --example fetch NETWORK_FILE DATA_DIRECTORY HOST PORT`.

use std::error::Error;

use finchway_client::{ClientCore, StreamOptions};
use tokio::io::{AsyncWriteExt, copy, stdout};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, network_file, data_directory, host, port] = &arguments[..] else {
        return Err("expected NETWORK_FILE DATA_DIRECTORY HOST PORT".into());
    };
    let client = ClientCore::bootstrap(network_file, data_directory).await?;
    let options = StreamOptions::default();
    let mut stream = client.connect(host, port.parse()?, &options).await?;
    let request = format!("GET / HTTP/1.0\r\nHost: {host}\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    copy(&mut stream, &mut stdout()).await?;
    Ok(())
}
