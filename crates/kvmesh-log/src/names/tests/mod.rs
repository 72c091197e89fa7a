//! The commands of one box on several cards, and the replicas that merge them.

mod dishonest_author;
mod histories;
mod imports;
mod revocations;

use std::cell::Cell;
use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, PublicKey};

use super::retention::CHECKPOINT_ENTRY_COUNT;
use super::*;
use crate::{Change, Entry, Register};

fn create_key_pair(seed: u8) -> KeyPair {
    KeyPair::from_seed([seed; 32])
}

fn get_operator() -> PublicKey {
    create_key_pair(0).public_key()
}

fn create_template(text: &str) -> NamedTemplate {
    NamedTemplate::new("recipes", text).unwrap()
}

thread_local! {
    /// Of the commands on all cards. It gives the clients' time and the nonce.
    static COMMAND_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// The register on one card of a box. A clone is a backup.
#[derive(Clone)]
struct Card {
    key_pair: KeyPair,
    register: Register,
    has_clock: bool,
    has_read_quorum: bool,
}

impl Card {
    fn new(seed: u8) -> Self {
        Self {
            key_pair: create_key_pair(seed),
            register: Register::default(),
            has_clock: true,
            has_read_quorum: true,
        }
    }

    fn run_command(
        &mut self,
        sign: impl FnOnce(NameCommand) -> Result<Change, NameError>,
    ) -> Result<Arc<Entry>, NameError> {
        COMMAND_COUNT.set(COMMAND_COUNT.get() + 1);
        let time_ms = 1_800_000_000_000 + 1000 * COMMAND_COUNT.get();
        let change = sign(NameCommand {
            operator: &get_operator(),
            key_pair: &self.key_pair,
            register: &self.register,
            issued_unix_ms: if self.has_clock { time_ms } else { 0 },
            nonce: u128::from(time_ms).to_le_bytes(),
            has_read_quorum: self.has_read_quorum,
        })?;
        self.register.extend(change.entries.iter().cloned());
        Ok(change.entries.last().unwrap().clone())
    }

    fn name_text(&mut self, text: &str) -> Result<Arc<Entry>, NameError> {
        self.run_command(|command| command.sign_naming(&create_template(text), &[]))
    }

    fn withdraw_text(&mut self, text: &str) -> Result<Arc<Entry>, NameError> {
        self.run_command(|command| command.sign_withdrawal(create_template(text).name(), || true))
    }

    fn name_and_withdraw_drafts(&mut self, draft_count: usize) {
        for _ in 0..draft_count {
            let text = format!("draft {}", COMMAND_COUNT.get());
            self.name_text(&text).unwrap();
            self.withdraw_text(&text).unwrap();
        }
    }
}

/// Exchanges entries until both registers are equal.
fn exchange_entries(left: &mut Register, right: &mut Register) {
    for _ in 0..4 {
        left.extend(right.iter().cloned());
        right.extend(left.iter().cloned());
    }
    assert_eq!(left.digest(), right.digest());
}

fn merge_registers(left: &Register, right: &Register) -> Register {
    let (mut left, mut right) = (left.clone(), right.clone());
    exchange_entries(&mut left, &mut right);
    left
}

fn is_named(register: &Register, text: &str) -> bool {
    let text_ref = create_template(text).blob().compute_ref();
    let mut namings = list_namings(register).into_iter();
    namings.any(|naming| naming.body().value.get_text_ref() == Some(text_ref))
}

#[test]
fn years_of_commands_take_bounded_space_and_no_backup_revives_a_name() {
    for has_clock in [true, false] {
        let mut card = Card {
            has_clock,
            ..Card::new(1)
        };
        card.name_text("kept").unwrap();
        let mut backups = Vec::new();
        for index in 0..1000 {
            card.name_text(&index.to_string()).unwrap();
            backups.extend((index % 37 == 0).then(|| card.register.clone()));
            card.withdraw_text(&index.to_string()).unwrap();
            let encoded_sizes = card.register.iter().map(|entry| entry.encoded().len());
            assert!(encoded_sizes.sum::<usize>() < 9000);
            assert!(card.register.len() <= CHECKPOINT_ENTRY_COUNT);
        }
        assert!(is_named(&card.register, "kept"));
        assert_eq!(card.register.list_required_blobs().len(), 1);
        for backup in backups {
            let merged = merge_registers(&backup, &card.register);
            assert_eq!(merged.digest(), card.register.digest());
        }
    }
}

#[test]
fn box_without_a_quorum_refuses_namings_before_it_would_delete_an_unseen_name() {
    let (mut first_card, mut second_card) = (Card::new(1), Card::new(1));
    first_card.name_text("unseen").unwrap();
    second_card.has_read_quorum = false;
    for index in 0..7 {
        second_card.name_text(&index.to_string()).unwrap();
    }
    let error = loop {
        match second_card.name_text("draft") {
            Ok(_) => _ = second_card.withdraw_text("draft").unwrap(),
            Err(error) => break error,
        }
    };
    assert!(matches!(error, NameError::QuorumRequired), "{error}");
    for index in (0..7).cycle().take(100) {
        second_card.withdraw_text(&index.to_string()).unwrap();
    }
    exchange_entries(&mut first_card.register, &mut second_card.register);
    assert_eq!(list_namings(&second_card.register).len(), 1);

    second_card.has_read_quorum = true;
    second_card.name_and_withdraw_drafts(200);
    assert!(is_named(&second_card.register, "unseen"));
}

#[test]
fn unseen_withdrawal_of_an_old_name_outlasts_any_number_of_commands() {
    let mut card = Card::new(1);
    card.name_text("soup").unwrap();
    let mut backup = card.clone();
    card.withdraw_text("soup").unwrap();
    backup.name_and_withdraw_drafts(200);
    assert!(is_named(&backup.register, "soup"));
    let merged = merge_registers(&card.register, &backup.register);
    assert!(!is_named(&merged, "soup"));
}

#[test]
fn naming_on_a_blank_card_outlasts_the_checkpoints_of_another_card() {
    let (mut card, mut blank_card) = (Card::new(1), Card::new(1));
    card.name_and_withdraw_drafts(200);
    blank_card.name_text("soup").unwrap();
    let merged = merge_registers(&card.register, &blank_card.register);
    assert!(is_named(&merged, "soup"));
}

#[test]
fn client_clock_in_the_future_blocks_no_later_command() {
    let mut card = Card::new(1);
    let sign_naming = |command: NameCommand| {
        let command = NameCommand {
            issued_unix_ms: u64::MAX,
            ..command
        };
        command.sign_naming(&create_template("soup"), &[])
    };
    card.run_command(sign_naming).unwrap();
    let backup = card.clone();
    card.withdraw_text("soup").unwrap();
    card.name_and_withdraw_drafts(200);
    card.name_text("cake").unwrap();
    let merged = merge_registers(&card.register, &backup.register);
    assert!(is_named(&merged, "cake") && !is_named(&merged, "soup"));
}

#[test]
fn concurrent_namings_at_the_limit_of_the_building_evict_no_name() {
    // The number that one side of a partition accepts.
    const TEXT_COUNT: u8 = 127;
    let text = "a".repeat(65_000);
    let [left, right] = [1, 1 + TEXT_COUNT].map(|first_seed| {
        let mut card = Card::new(first_seed);
        for seed in first_seed..first_seed + TEXT_COUNT {
            card.key_pair = create_key_pair(seed);
            card.name_text(&text).unwrap();
        }
        card.key_pair = create_key_pair(255);
        let error = card.name_text(&text).unwrap_err();
        assert!(matches!(error, NameError::TotalQuotaExceeded), "{error}");
        card.register
    });
    let name_count = list_namings(&merge_registers(&left, &right)).len();
    assert_eq!(name_count, 2 * usize::from(TEXT_COUNT));
}
