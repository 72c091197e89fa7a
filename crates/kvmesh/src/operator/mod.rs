//! The operator's commands. They sign changes on the operator's machine, and hand them to any box.

mod client_preview;
mod client_profile;
mod enrolment;
mod invitation;
mod journal;
mod kept_names;
mod key_file;
mod membership;
mod progress;
mod publication;
mod quorum;
mod relabel;
mod replica;
mod requests;
mod rollout;
pub(crate) mod rollout_plan;
mod session;
mod site;
mod template;
mod template_edit;
mod template_plan;
mod template_preview;
mod template_readiness;
mod template_view;
mod zone;

use clap::Subcommand;

pub use crate::secret_file::read_secret_file;
use crate::terminal::Output;
pub use enrolment::{check_image_files, enrol_from_image, load_join_addresses};
pub use key_file::KeyOptions;
pub use key_file::write_key_file;
pub use publication::{
    add_zones, apply_change, publish_client_profile, publish_template, wait_for_publication_slot,
};
pub(crate) use session::check_operator;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Create the operator's key, which signs invitations, revocations and templates
    Init(key_file::InitOptions),
    /// Create an invitation that enrols many boxes; or list or close invitations
    Invite(invitation::InviteOptions),
    /// Enrol this box with an invitation; works offline
    Join(enrolment::JoinOptions),
    /// Change the label of this box, which keeps its key and its cache; works offline
    Relabel(relabel::RelabelOptions),
    /// List the enrolled boxes
    Members(membership::MembersOptions),
    /// Exclude a box from the mesh, permanently
    Revoke(membership::RevokeOptions),
    /// Show, update or recover the set of boxes that confirms changes
    #[command(subcommand)]
    Quorum(quorum::Command),
    /// Add and list zones: radio meshes that a cable joins
    #[command(subcommand)]
    Zone(zone::Command),
    /// Publish and manage the texts whose state boxes share
    #[command(subcommand)]
    Template(template::Command),
    /// Let every box compute the text that a client, such as Home Assistant, sends in every home
    #[command(subcommand)]
    Client(client_profile::Command),
    /// Change the model or a setting of every box
    #[command(subcommand)]
    Rollout(rollout::Command),
}

pub(crate) async fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Init(options) => key_file::create_key(options, output),
        Command::Invite(options) => invitation::run_invite(options, output),
        Command::Join(options) => enrolment::join_mesh(options, output).await,
        Command::Relabel(options) => relabel::relabel_box(options, output).await,
        Command::Members(options) => membership::list_members(&options, output),
        Command::Revoke(options) => membership::revoke_box(options, output),
        Command::Quorum(command) => quorum::run_command(command, output),
        Command::Client(command) => client_profile::run_command(command, output).await,
        Command::Rollout(command) => rollout::run_command(command, output),
        Command::Zone(command) => zone::run_command(command, output),
        Command::Template(command) => template::run_command(command, output),
    }
}
