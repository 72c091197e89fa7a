//! A prompt's path, from its submission to its last token.

mod activity;
pub mod answer;
pub mod fetch;
mod last_blocks;
pub mod locator;
pub mod model_selection;
pub mod monitor;
pub mod padding;
pub mod prefill;
pub mod request;
pub mod submission;
