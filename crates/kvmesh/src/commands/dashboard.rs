//! `kvmesh dashboard`: prints a link that signs the browser in.

use anyhow::Context;
use clap::Args;

use crate::client::{Client, ClientOptions};
use crate::operator::KeyOptions;
use crate::status::grant::Grant;
use crate::status::local::LocalStatus;

#[derive(Args)]
pub struct ViewerOptions {
    #[command(flatten)]
    key_options: KeyOptions,
    #[command(flatten)]
    pub client_options: ClientOptions,
}

#[derive(Args)]
pub struct DashboardOptions {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    viewer_options: ViewerOptions,
}

impl ViewerOptions {
    /// Returns a client for the building view, if this machine has the key of the box's operator.
    pub fn connect_as_operator(&self) -> anyhow::Result<Option<Client>> {
        let client = self.client_options.connect()?;
        let status: LocalStatus = client.get_json("/status")?;
        let create_client = || {
            let operator = self.key_options.load_operator()?;
            let membership = status
                .membership
                .filter(|membership| membership.operator == operator.public_key());
            let membership =
                membership.context("the box is not enrolled by the operator of --operator-key")?;
            anyhow::Ok(Client::new(
                &client.url,
                Some(Grant::create_token(operator.key_pair(), &membership.id)),
            ))
        };
        match self.key_options.operator_key {
            Some(_) => create_client().map(Some),
            // Residents have no key at the default path.
            None => Ok(create_client().ok()),
        }
    }
}

pub fn print_link(options: DashboardOptions) -> anyhow::Result<()> {
    let DashboardOptions {
        json,
        viewer_options: options,
    } = options;
    let (view, client) = match options.connect_as_operator()? {
        Some(client) => ("building", client),
        None => ("box", options.client_options.connect()?),
    };
    let token = client
        .token
        .map(|token| format!("&token={token}"))
        .unwrap_or_default();
    let link = format!("{}/#{view}{token}", client.url);
    if json {
        println!("{}", serde_json::json!({"url": link}));
    } else {
        println!("{link}");
    }
    Ok(())
}
