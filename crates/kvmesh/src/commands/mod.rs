//! The commands of a box's resident.

pub mod ask;
pub mod dashboard;
pub mod reset;
pub mod share;
pub mod status;

use std::io::IsTerminal;

use anyhow::ensure;

/// Fails unless `is_confirmed` is set or the user answers `question` with yes.
pub fn require_confirmation(question: &str, is_confirmed: bool) -> anyhow::Result<()> {
    if is_confirmed {
        return Ok(());
    }
    ensure!(
        std::io::stdin().is_terminal(),
        "nothing was changed; pass --yes to confirm without a terminal"
    );
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(
        matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
        "nothing was changed"
    );
    Ok(())
}

/// Replaces control characters, so that text from another box cannot control the terminal.
pub fn sanitize_text(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
