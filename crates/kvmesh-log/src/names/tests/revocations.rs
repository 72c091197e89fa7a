//! The names of a box that is not a member (L52).

use kvmesh_records::Member;

use super::*;
use crate::templates::sign_name_removal;
use crate::{InsertError, Insertion, Value};

fn set_membership(register: &mut Register, is_member: bool) {
    let member = Member {
        id: create_key_pair(1).public_key(),
        label: "flat".into(),
        address: ([127, 0, 0, 1], 1).into(),
        fingerprint: Default::default(),
        invitation: PublicKey::default(),
        zone: crate::ZoneId::FIRST,
        protocol_version: 2,
    };
    register.set_members(is_member.then(|| Arc::new(member)).into_iter().collect());
}

fn sign_list(register: &Register, namings: &[&Arc<Entry>]) -> Arc<Entry> {
    let author = create_key_pair(1).public_key();
    let ids = namings.iter().map(|naming| naming.id()).collect();
    sign_kept_names(
        &create_key_pair(0),
        register,
        author,
        Value::Entries(ids),
        0,
        [0; 16],
    )
    .unwrap()
}

#[test]
fn only_listed_names_outlive_a_revocation_in_either_order_of_arrival() {
    let mut card = Card::new(1);
    let [soup, cake] = ["soup", "cake"].map(|text| card.name_text(text).unwrap());
    let list = sign_list(&card.register, &[&soup]);
    let (mut early, mut late) = (card.register.clone(), card.register.clone());
    early.extend([list.clone()]);
    assert!(is_named(&early, "soup") && !is_named(&early, "cake"));
    set_membership(&mut early, false);
    set_membership(&mut late, false);
    assert!(late.is_empty());
    late.extend([list.clone()]);
    let mut blank = Register::default();
    set_membership(&mut blank, false);
    assert!(matches!(
        blank.insert(soup.clone()),
        Err(InsertError::UnlistedAuthor(_))
    ));
    blank.extend([list, cake, soup]);

    let further_name = card.name_text("tea").unwrap();
    for mut register in [early, late, blank] {
        assert_eq!(
            register.insert(further_name.clone()),
            Ok(Insertion::Obsolete)
        );
        assert!(is_named(&register, "soup"));
        assert_eq!(register.iter_stored().count(), 2);
        assert_eq!(register.list_stored_blobs().len(), 1);
    }
}

/// Bug L52. The command has ended before its final list, and a box without the revocation relays.
#[test]
#[should_panic(expected = "the revoked box has added a name")]
fn known_issue_interrupted_revocation_admits_no_further_name() {
    let mut card = Card::new(1);
    let mut register = card.register.clone();
    let confirmed_naming = card.name_text("soup").unwrap();
    let (operator, author) = (create_key_pair(0), card.key_pair.public_key());
    let list = sign_kept_names(&operator, &register, author, Value::AllEntries, 0, [0; 16]);
    register.extend([list.unwrap()]);
    set_membership(&mut register, false);
    register.extend([confirmed_naming, card.name_text("cake").unwrap()]);
    assert!(is_named(&register, "soup"));
    assert!(
        !is_named(&register, "cake"),
        "the revoked box has added a name"
    );
}

#[test]
fn kept_name_ends_with_an_unseen_withdrawal_a_removal_or_an_empty_list() {
    let mut card = Card::new(1);
    let naming = card.name_text("soup").unwrap();
    let mut register = card.register.clone();
    register.extend([sign_list(&register, &[&naming])]);
    set_membership(&mut register, false);
    assert!(is_named(&register, "soup"));
    for entry in [
        card.withdraw_text("soup").unwrap(),
        sign_name_removal(&create_key_pair(0), create_template("soup").name()).unwrap(),
        sign_list(&register, &[]),
    ] {
        let mut register = register.clone();
        register.extend([entry]);
        assert!(!is_named(&register, "soup"));
        assert_eq!(register.list_stored_blobs().len(), 0);
    }
}

#[test]
fn stored_name_waits_for_its_authors_membership() {
    let naming = Card::new(1).name_text("soup").unwrap();
    let mut register = Register::default();
    set_membership(&mut register, false);
    (0..2).for_each(|_| register.restore(naming.clone()));
    assert_eq!(register.digest(), Register::default().digest());
    assert_eq!(register.iter_stored().count(), 1);
    assert_eq!(register.list_stored_blobs().len(), 1);
    set_membership(&mut register, true);
    assert!(is_named(&register, "soup"));
}

#[test]
fn open_list_admits_the_names_that_the_operator_had_missed_until_it_is_closed() {
    let mut card = Card::new(1);
    let naming = card.name_text("soup").unwrap();
    let (mut holder, mut office) = (card.register.clone(), Register::default());
    set_membership(&mut holder, false);
    set_membership(&mut office, false);
    let author = card.key_pair.public_key();
    let list = sign_kept_names(
        &create_key_pair(0),
        &office,
        author,
        Value::AllEntries,
        0,
        [0; 16],
    );
    office.extend(list);
    exchange_entries(&mut office, &mut holder);
    assert_eq!(office.list_authors_with_open_lists(), [author]);
    office.extend([
        sign_list(&office, &[&naming]),
        card.name_text("cake").unwrap(),
    ]);
    assert!(is_named(&office, "soup") && !is_named(&office, "cake"));
    assert_eq!(office.list_authors_with_open_lists(), []);
}

fn sign_open_list(register: &Register) -> Arc<Entry> {
    let author = create_key_pair(1).public_key();
    sign_kept_names(
        &create_key_pair(0),
        register,
        author,
        Value::AllEntries,
        9,
        [0; 16],
    )
    .unwrap()
}

#[test]
fn removal_ends_the_names_of_every_concurrent_list() {
    let mut card = Card::new(1);
    let naming = card.name_text("soup").unwrap();
    let (base, author) = (&card.register, card.key_pair.public_key());
    let removal = sign_removal_list(&create_key_pair(0), base, author, 5).unwrap();
    for list in [sign_open_list(base), sign_list(base, &[&naming])] {
        let mut register = Register::from_iter([list, removal.clone()]);
        assert_eq!(register.insert(naming.clone()), Ok(Insertion::Obsolete));
        assert!(register.has_final_list(author));
    }
}

#[test]
fn name_that_follows_a_reopened_list_is_loaded_in_any_order() {
    let mut card = Card::new(1);
    let final_list = sign_list(&card.register, &[]);
    card.register.extend([final_list.clone()]);
    let open_list = sign_open_list(&card.register);
    card.register.extend([open_list.clone()]);
    let mut entries = [card.name_text("soup").unwrap(), final_list, open_list];
    for _ in 0..entries.len() {
        assert!(is_named(&Register::from_iter(entries.clone()), "soup"));
        entries.rotate_left(1);
    }
}

#[test]
fn reopened_list_revives_no_ended_name_whatever_the_clocks() {
    let (operator, author) = (create_key_pair(0), create_key_pair(1).public_key());
    for (is_removal, list_time_ms) in [(true, 0), (true, 1 << 45), (false, 0), (false, 1 << 45)] {
        let mut card = Card::new(1);
        let [soup, _] = ["soup", "cake"].map(|text| card.name_text(text).unwrap());
        let outdated_register = card.register.clone();
        card.withdraw_text("cake").unwrap();
        let final_list = if is_removal {
            sign_removal_list(&operator, &card.register, author, list_time_ms)
        } else {
            let (value, nonce) = (Value::Entries(vec![soup.id()]), [0; 16]);
            sign_kept_names(
                &operator,
                &card.register,
                author,
                value,
                list_time_ms,
                nonce,
            )
        };
        card.register.extend([final_list.unwrap()]);
        card.register.extend([sign_open_list(&card.register)]);
        card.has_clock = false;
        card.name_text("tea").unwrap();

        let merged = merge_registers(&outdated_register, &card.register);
        let states = ["soup", "cake", "tea"].map(|text| is_named(&merged, text));
        assert_eq!(states, [!is_removal, false, true]);
        card.name_text("soup").unwrap();
        assert!(is_named(&merge_registers(&merged, &card.register), "soup"));
    }
}
