use proptest::prelude::*;

use super::*;
use crate::test_support::*;
use crate::{EntryBody, NameHash, Value};

const TEXT: Option<&str> = Some("text");
const REMOVED: Option<&str> = None;

fn get_key() -> Key {
    Key::Template(NameHash::compute(NAME))
}

/// Signs the command that follows `register`. `index` makes it distinct.
fn sign_command(register: &Register, text: Option<&str>, index: usize, time_ms: u64) -> Arc<Entry> {
    sign_body(EntryBody {
        supersedes: register.list_seen_ids(&get_key()),
        issued_unix_ms: time_ms,
        nonce: (index as u128).to_le_bytes(),
        ..create_body(text)
    })
}

/// A value, and the bit mask of the earlier commands that its signer had seen.
type Command = (Option<&'static str>, u32);

fn sign_history(commands: &[Command], get_time_ms: impl Fn(usize) -> u64) -> Vec<Arc<Entry>> {
    let mut entries: Vec<Arc<Entry>> = Vec::new();
    for (index, (text, seen_mask)) in commands.iter().enumerate() {
        let seen_indexes = (0..index).filter(|other| seen_mask >> other & 1 == 1);
        let register = seen_indexes.map(|other| entries[other].clone()).collect();
        entries.push(sign_command(&register, *text, index, get_time_ms(index)));
    }
    entries
}

fn get_effective_value(register: &Register) -> &Value {
    &register.get_effective(&get_key()).unwrap().body().value
}

#[test]
fn last_command_is_in_effect_after_the_histories_of_known_bugs() {
    let histories: [(&str, &[Command]); 7] = [
        (
            "another card withdraws; the first names again",
            &[(TEXT, 0), (REMOVED, 0b1), (TEXT, 0b1)],
        ),
        (
            "name again, copy, withdraw, restore the copy",
            &[(TEXT, 0), (TEXT, 0b1), (REMOVED, 0b11)],
        ),
        (
            "the first card names again; another withdraws",
            &[(TEXT, 0), (TEXT, 0b1), (REMOVED, 0b1)],
        ),
        (
            "a blank card names after a withdrawal",
            &[(TEXT, 0), (REMOVED, 0b1), (TEXT, 0)],
        ),
        (
            "a blank card names and withdraws",
            &[(TEXT, 0), (TEXT, 0), (REMOVED, 0b10)],
        ),
        (
            "a backup has a withdrawn name",
            &[(TEXT, 0), (REMOVED, 0b1)],
        ),
        (
            "blank cards edit beside a longer history",
            &[(TEXT, 0), (TEXT, 0b1), (TEXT, 0b11), (Some("new"), 0)],
        ),
    ];
    for (description, commands) in histories {
        let register = Register::from_iter(sign_history(commands, |index| index as u64));
        let expected = create_body(commands.last().unwrap().0).value;
        assert_eq!(*get_effective_value(&register), expected, "{description}");
    }
}

/// Calls `check` on each history of up to `max_length` commands that extends `commands`. A signer has
/// seen any earlier commands, with those that they had seen: that covers restored and blank cards,
/// partitions and lost holders.
fn visit_histories(
    commands: &mut Vec<Command>,
    max_length: usize,
    check: &mut impl FnMut(&[Command]),
) {
    if commands.len() == max_length {
        return;
    }
    let is_closed = |mask: &u32| {
        let mut seen_commands = commands
            .iter()
            .enumerate()
            .filter(|(index, _)| mask >> index & 1 == 1);
        seen_commands.all(|(_, (_, seen_mask))| seen_mask & !mask == 0)
    };
    let masks: Vec<u32> = (0..1 << commands.len()).filter(is_closed).collect();
    for mask in masks {
        for text in [TEXT, REMOVED] {
            commands.push((text, mask));
            check(commands);
            visit_histories(commands, max_length, check);
            commands.pop();
        }
    }
}

#[test]
fn no_history_revives_a_superseded_entry_or_hides_a_command_without_a_flag() {
    let mut history_count = 0;
    visit_histories(&mut Vec::new(), 4, &mut |commands| {
        history_count += 1;
        let seen_mask = commands.iter().fold(0, |mask, command| mask | command.1);
        let head_indexes: Vec<_> = (0..commands.len())
            .filter(|index| seen_mask >> index & 1 == 0)
            .collect();
        let last_text = commands[commands.len() - 1].0;
        let has_conflict = head_indexes
            .iter()
            .any(|index| commands[*index].0 != last_text);
        // With correct clocks, and with one command's clock far ahead of the others.
        for fast_index in std::iter::once(None).chain((0..commands.len()).map(Some)) {
            let get_time_ms = |index| {
                if Some(index) == fast_index {
                    u64::MAX
                } else {
                    index as u64
                }
            };
            let entries = sign_history(commands, get_time_ms);
            let register = Register::from_iter(entries.clone());
            let expected_index = head_indexes
                .iter()
                .copied()
                .max_by_key(|index| get_time_ms(*index));
            assert_eq!(
                register.get_effective(&get_key()),
                expected_index.map(|index| &entries[index]),
                "{commands:?}"
            );
            assert_eq!(
                register.list_heads(&get_key()).len(),
                head_indexes.len(),
                "{commands:?}"
            );
            assert_eq!(
                register.has_conflict(&get_key()),
                has_conflict,
                "{commands:?}"
            );
        }
    });
    // 1, 2, 7 and 40 partial orders, each with two values per command.
    assert_eq!(history_count, 2 + 2 * 4 + 7 * 8 + 40 * 16);
}

#[test]
fn text_outranks_a_concurrent_removal_without_clocks() {
    for commands in [[(TEXT, 0), (REMOVED, 0)], [(REMOVED, 0), (TEXT, 0)]] {
        let register = Register::from_iter(sign_history(&commands, |_| 0));
        assert_eq!(*get_effective_value(&register), create_body(TEXT).value);
    }
}

#[test]
fn replica_that_missed_edits_does_not_keep_its_head_from_a_fast_clock() {
    let mut register = Register::default();
    let first = sign_command(&register, Some("first"), 0, u64::MAX);
    register.extend([first.clone()]);
    for index in 1..=SEEN_ID_COUNT {
        let entry = sign_command(&register, Some(&index.to_string()), index, 1);
        let outdated_replica = Register::from_iter([first.clone(), entry.clone()]);
        assert_eq!(
            outdated_replica.list_heads(&get_key()),
            std::slice::from_ref(&entry)
        );
        register.extend([entry]);
    }
}

#[test]
fn blobs_of_all_heads_and_of_eight_earlier_texts_are_required() {
    let mut register = Register::default();
    let lost_edit = sign_command(&register, Some("concurrent"), 100, 0);
    for index in 0..40 {
        // A repeated text must not displace an earlier one.
        let text = (index / 2).to_string();
        register.extend([sign_command(&register, Some(&text), index, 1)]);
    }
    register.extend([lost_edit]);
    let expected_texts = (11..20)
        .map(|index| index.to_string())
        .chain(["concurrent".into()]);
    let expected_blobs = expected_texts
        .map(|text| create_blob(&text).compute_ref())
        .collect();
    assert_eq!(register.list_required_blobs(), expected_blobs);
}

const REPLICA_COUNT: usize = 4;

#[derive(Clone, Debug)]
enum Event {
    Edit {
        replica: usize,
        text: Option<u8>,
        time_ms: u64,
    },
    /// A sync that ends early transfers only some entries.
    Merge {
        source: usize,
        target: usize,
        entry_mask: u64,
    },
    BackUp(usize),
    Restore(usize),
    Erase(usize),
}

fn generate_event() -> impl Strategy<Value = Event> {
    let generate_replica = || 0..REPLICA_COUNT;
    let time_ms = prop_oneof![0..4u64, any::<u64>()];
    let entry_mask = prop_oneof![Just(u64::MAX), any::<u64>()];
    prop_oneof![
        4 => (generate_replica(), prop::option::of(0..12u8), time_ms)
            .prop_map(|(replica, text, time_ms)| Event::Edit { replica, text, time_ms }),
        4 => (generate_replica(), generate_replica(), entry_mask)
            .prop_map(|(source, target, entry_mask)| Event::Merge { source, target, entry_mask }),
        1 => generate_replica().prop_map(Event::BackUp),
        1 => generate_replica().prop_map(Event::Restore),
        1 => generate_replica().prop_map(Event::Erase),
    ]
}

proptest! {
    #[test]
    fn replicas_converge_after_partitions_restored_cards_and_wrong_clocks(
        events in prop::collection::vec(generate_event(), 1..80),
    ) {
        let key = get_key();
        let mut replicas: [Register; REPLICA_COUNT] = Default::default();
        let mut backups = replicas.clone();
        let (mut entries, mut replaced_ids) = (Vec::new(), BTreeSet::new());
        for (index, event) in events.into_iter().enumerate() {
            match event {
                Event::Edit { replica, text, time_ms } => {
                    let register = &mut replicas[replica];
                    replaced_ids.extend(register.list_heads(&key).iter().map(|head| head.id()));
                    let text = text.map(|text| text.to_string());
                    let entry = sign_command(register, text.as_deref(), index, time_ms);
                    register.extend([entry.clone()]);
                    // No clock can block an edit.
                    prop_assert_eq!(register.list_heads(&key), std::slice::from_ref(&entry));
                    entries.push(entry);
                }
                Event::Merge { source, target, entry_mask } => {
                    let source = replicas[source].clone();
                    let selected = source.iter().zip(0..).filter(|(_, index)| entry_mask.rotate_right(*index) & 1 == 1);
                    replicas[target].extend(selected.map(|(entry, _)| entry.clone()));
                }
                Event::BackUp(replica) => backups[replica] = replicas[replica].clone(),
                Event::Restore(replica) => replicas[replica] = backups[replica].clone(),
                Event::Erase(replica) => replicas[replica] = Register::default(),
            }
        }
        let expected = Register::from_iter(entries.clone());
        // An edit ceases to be a head exactly if a later signer had seen it.
        for entry in &entries {
            prop_assert_eq!(expected.list_heads(&key).contains(entry), !replaced_ids.contains(&entry.id()));
        }
        let history = expected.list_history(&key);
        prop_assert_eq!(history.len(), entries.len());
        prop_assert_eq!(history.first().copied(), expected.get_effective(&key));
        for (index, entry) in history.iter().enumerate() {
            prop_assert!(history[..index].iter().all(|newer| !entry.supersedes(newer)));
        }
        for mut replica in replicas {
            prop_assert_eq!(replica.digest() == expected.digest(), replica.len() == entries.len());
            replica.extend(entries.iter().rev().cloned());
            prop_assert_eq!(replica.digest(), expected.digest());
            prop_assert_eq!(replica.list_heads(&key), expected.list_heads(&key));
            prop_assert_eq!(&replica.list_history(&key), &history);
            prop_assert_eq!(replica.list_required_blobs(), expected.list_required_blobs());
        }
    }
}
