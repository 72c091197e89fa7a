//! Whatever each card has seen, the last command for a name is in effect (L40).

use proptest::prelude::*;

use super::*;

/// Whether a command is a naming, and the bit mask of the earlier commands that its card has seen.
type Command = (bool, u32);

/// Returns whether the text is named once all cards have merged.
fn run_history(commands: &[Command], has_clock: bool) -> bool {
    let mut registers: Vec<Register> = Vec::new();
    for (is_naming, seen_mask) in commands {
        let mut card = Card {
            has_clock,
            ..Card::new(1)
        };
        for (index, register) in registers.iter().enumerate() {
            if seen_mask >> index & 1 == 1 {
                card.register.extend(register.iter().cloned());
            }
        }
        match is_naming {
            true => card.name_text("soup").unwrap(),
            false => card.withdraw_text("soup").unwrap(),
        };
        registers.push(card.register);
    }
    let entries = registers.iter().flat_map(Register::iter);
    is_named(&entries.cloned().collect(), "soup")
}

const NAMING: bool = true;
const WITHDRAWAL: bool = false;

#[test]
fn last_command_wins_in_each_history_of_the_journal() {
    let histories: [(&str, &[Command]); 6] = [
        (
            "another card withdraws; the first card names again",
            &[(NAMING, 0), (WITHDRAWAL, 0b1), (NAMING, 0b1)],
        ),
        (
            "name again, copy, withdraw, restore the copy",
            &[(NAMING, 0), (NAMING, 0b1), (WITHDRAWAL, 0b11)],
        ),
        (
            "the first card names again; another card withdraws",
            &[(NAMING, 0), (NAMING, 0b1), (WITHDRAWAL, 0b1)],
        ),
        (
            "name and withdraw; a blank card names in a minority",
            &[(NAMING, 0), (WITHDRAWAL, 0b1), (NAMING, 0)],
        ),
        (
            "name; a blank card names and withdraws",
            &[(NAMING, 0), (NAMING, 0), (WITHDRAWAL, 0b10)],
        ),
        (
            "a backup holds a name that was later withdrawn",
            &[(NAMING, 0), (WITHDRAWAL, 0b1)],
        ),
    ];
    for (description, commands) in histories {
        let (is_naming, _) = commands[commands.len() - 1];
        assert_eq!(run_history(commands, true), is_naming, "{description}");
    }
}

#[test]
fn without_a_client_clock_a_naming_outranks_only_a_concurrent_withdrawal() {
    assert!(run_history(
        &[(NAMING, 0), (NAMING, 0b1), (WITHDRAWAL, 0b1)],
        false
    ));
    assert!(!run_history(
        &[(NAMING, 0), (NAMING, 0b1), (WITHDRAWAL, 0b11)],
        false
    ));
}

#[derive(Clone, Debug)]
enum Step {
    Name(usize),
    Withdraw(usize),
    /// Names and withdraws this many other texts.
    Drafts(usize),
    SwapCards,
    Merge,
    Copy,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (0..3_usize).prop_map(Step::Name),
        3 => (0..3_usize).prop_map(Step::Withdraw),
        2 => (1..40_usize).prop_map(Step::Drafts),
        2 => Just(Step::SwapCards),
        1 => Just(Step::Merge),
        1 => Just(Step::Copy),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The peers hold every entry. A command first reads them, as a confirmed one does.
    #[test]
    fn confirmed_commands_outlast_checkpoints_and_old_cards(
        steps in prop::collection::vec(generate_step(), 1..30),
        has_clock: bool,
    ) {
        let mut cards = [(); 2].map(|()| Card { has_clock, ..Card::new(1) });
        let mut peers = Register::default();
        let mut expected_states = [false; 3];
        for step in steps {
            let [card, spare_card] = &mut cards;
            match step {
                Step::SwapCards => cards.swap(0, 1),
                Step::Copy => *spare_card = card.clone(),
                Step::Merge => exchange_entries(&mut spare_card.register.clone(), &mut peers),
                command => {
                    exchange_entries(&mut card.register, &mut peers);
                    match command {
                        Step::Name(index) => {
                            card.name_text(&index.to_string()).unwrap();
                            expected_states[index] = true;
                        }
                        Step::Withdraw(index) => {
                            let result = card.withdraw_text(&index.to_string());
                            prop_assert!(result.is_ok() || !expected_states[index]);
                            expected_states[index] = false;
                        }
                        Step::Drafts(count) => card.name_and_withdraw_drafts(count),
                        _ => unreachable!(),
                    }
                    exchange_entries(&mut card.register, &mut peers);
                }
            }
            let actual_states = [0, 1, 2].map(|index| is_named(&peers, &index.to_string()));
            prop_assert_eq!(actual_states, expected_states);
            prop_assert_eq!(list_namings(&peers).len(), expected_states.iter().filter(|is_named| **is_named).count());
        }
    }
}
