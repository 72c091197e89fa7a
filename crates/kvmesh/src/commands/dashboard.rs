//! `kvmesh dashboard`: prints a link that signs the browser in.

use clap::Args;

use crate::client::{Client, ClientOptions};

#[derive(Args)]
pub struct ViewerOptions {
    #[command(flatten)]
    client_options: ClientOptions,
}

impl ViewerOptions {
    pub fn connect(&self) -> anyhow::Result<Client> {
        self.client_options.connect()
    }
}

pub fn print_link(options: ViewerOptions) -> anyhow::Result<()> {
    let client = options.connect()?;
    client.get_json::<serde_json::Value>("/status")?;
    match &client.token {
        Some(token) => println!("{}/#box&token={token}", client.url),
        None => println!("{}/", client.url),
    }
    Ok(())
}
