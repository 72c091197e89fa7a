//! `HOLDER` publishes version 1 before the run and edits it. `REQUESTER` selects it at 100 s.

use super::*;
use crate::evidence::TemplateVersion;

fn create_fixture(edit_s: f64, stated_version: Option<u64>) -> Fixture {
    let mut fixture = Fixture::new();
    let versions = [-1000.0, edit_s].map(|time_s| TemplateVersion {
        node: HOLDER,
        text: MARKED_TEXT.into(),
        submitted_s: time_s - 1.0,
        confirmed_s: time_s,
    });
    fixture
        .evidence
        .template_versions
        .insert("house".into(), versions.into());
    let prompt = &mut fixture.evidence.prompts[0];
    prompt.request.template_name = Some("house".into());
    prompt.template.template_version = stated_version;
    prompt.template.is_template_current = Some(true);
    fixture
}

#[test]
fn a_version_must_have_been_published_before_the_first_token() {
    create_fixture(102.0, Some(2)).assert_violations(&[]);
    for version in [None, Some(0), Some(2), Some(3)] {
        create_fixture(105.0, version).assert_violations(&[WrongAnswer]);
    }
}

#[test]
fn a_replaced_version_is_allowed_for_a_minute_of_connection() {
    create_fixture(41.0, Some(1)).assert_violations(&[]);
    let mut fixture = create_fixture(39.0, Some(1));
    fixture.assert_violations(&[WrongAnswer]);
    fixture.add_fault(90.0, FaultAction::Link(LinkFault::Partition), &[REQUESTER]);
    fixture.assert_violations(&[]);
}

#[test]
fn a_restarted_node_that_is_current_has_the_edits_from_before_its_start() {
    for (edit_s, expected) in [(80.0, &[WrongAnswer][..]), (95.0, &[])] {
        let mut fixture = create_fixture(edit_s, Some(1));
        fixture.add_fault(70.0, FaultAction::Kill, &[REQUESTER]);
        fixture.add_fault(90.0, FaultAction::Start, &[REQUESTER]);
        fixture.assert_violations(expected);
        // The quorum has the edit, whether or not the publisher is reachable.
        fixture.add_fault(
            90.0,
            FaultAction::Link(LinkFault::Partition),
            &[5, REQUESTER],
        );
        fixture.assert_violations(expected);
        fixture.evidence.prompts[0].template.is_template_current = Some(false);
        fixture.assert_violations(&[]);
    }
}

#[test]
fn a_restarted_node_without_a_link_fault_has_the_edits_even_if_it_is_not_current() {
    let mut fixture = create_fixture(80.0, Some(1));
    fixture.evidence.prompts[0].template.is_template_current = Some(false);
    fixture.add_fault(70.0, FaultAction::Kill, &[REQUESTER]);
    fixture.add_fault(90.0, FaultAction::Start, &[REQUESTER]);
    fixture.assert_violations(&[WrongAnswer]);
}

#[test]
fn a_resumed_node_that_is_current_has_the_edits_of_its_pause() {
    let mut fixture = create_fixture(80.0, Some(1));
    fixture.add_fault(70.0, FaultAction::Pause, &[REQUESTER]);
    fixture.add_fault(90.0, FaultAction::Resume, &[REQUESTER]);
    fixture.assert_violations(&[WrongAnswer]);
}

#[test]
fn a_node_that_is_cut_off_must_say_that_it_is_not_current() {
    for (partition_s, is_current, expected) in [
        (39.5, Some(true), &[WrongAnswer][..]),
        (39.5, Some(false), &[]),
        (41.0, Some(true), &[]),
        (41.0, None, &[WrongAnswer]),
    ] {
        let mut fixture = create_fixture(-900.0, Some(2));
        fixture.evidence.prompts[0].template.is_template_current = is_current;
        fixture.add_fault(
            partition_s,
            FaultAction::Link(LinkFault::Partition),
            &[REQUESTER],
        );
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_running_node_never_returns_to_an_earlier_version() {
    let mut fixture = create_fixture(90.0, Some(2));
    let mut later_prompt = fixture.evidence.prompts[0].clone();
    later_prompt.line += 1;
    later_prompt.at_s = 120.0;
    later_prompt.sent_s = 120.0;
    later_prompt.finished_s = 130.0;
    fixture.evidence.prompts.push(later_prompt);
    fixture.assert_violations(&[]);
    fixture.evidence.prompts[1].template.template_version = Some(1);
    fixture.assert_violations(&[WrongAnswer]);
}

#[test]
fn only_a_recent_start_excuses_a_wait_for_the_template() {
    for (start_s, ttft_s, expected) in [
        (90.0, 50.0, &[][..]),
        (90.0, 62.0, &[Unanswered]),
        (5.0, 60.0, &[Unanswered]),
    ] {
        let mut fixture = create_fixture(-900.0, Some(2));
        fixture.evidence.prompts[0].outcome = create_answer(ttft_s, true);
        fixture.evidence.prompts[0].finished_s = 100.0 + ttft_s;
        fixture.evidence.traces[HOLDER]
            .retain(|event| !matches!(event.value, Event::LookupReceived { .. }));
        fixture.add_fault(start_s - 1.0, FaultAction::Kill, &[REQUESTER]);
        fixture.add_fault(start_s, FaultAction::Start, &[REQUESTER]);
        fixture.assert_violations(expected);
    }
}

#[test]
fn only_a_lost_text_without_two_connected_peers_excuses_a_download_timeout() {
    for (has_lost_texts, partition, expected) in [
        (true, &[REQUESTER, 8][..], &[][..]),
        (true, &[REQUESTER, 8, 7], &[Unanswered]),
        (false, &[REQUESTER, 8], &[Unanswered]),
    ] {
        let mut fixture = create_fixture(-900.0, None);
        let cause = "a newer text, which this box could not download within a minute".into();
        fixture.evidence.prompts[0].outcome = PromptOutcome::Failed { cause };
        fixture.add_fault(50.0, FaultAction::Link(LinkFault::Partition), partition);
        let (time_s, value) = (60.0, REQUESTER);
        (fixture.evidence.text_losses).extend(has_lost_texts.then_some(Timed { time_s, value }));
        fixture.assert_violations(expected);
    }
}

#[test]
fn a_withheld_answer_excuses_only_its_engine_time() {
    for (computed_tokens, expected) in [(860, &[][..]), (430, &[SlowFallback])] {
        let mut fixture = create_fixture(-900.0, Some(2));
        fixture.settings.node_policy = kvmesh_node::Policy::DEFAULT;
        fixture.add_fault(89.0, FaultAction::Kill, &[REQUESTER]);
        fixture.add_fault(90.0, FaultAction::Start, &[REQUESTER]);
        let withheld = &mut fixture.evidence.prompts[0];
        (withheld.line, withheld.at_s, withheld.sent_s) = (1, 99.0, 99.0);
        (withheld.finished_s, withheld.outcome) = (150.0, create_answer(51.0, true));
        if let PromptOutcome::Answered { sources, .. } = &mut withheld.outcome {
            sources.computed_tokens = computed_tokens;
        }
        fixture.evidence.prompts.push(PromptEvidence {
            finished_s: 120.0,
            outcome: create_answer(20.0, true),
            ..create_prompt()
        });
        fixture.assert_violations(expected);
    }
}

#[test]
fn only_a_cut_off_node_that_may_lack_the_template_may_refuse_it() {
    for (loss_s, has_earlier_answer, expected) in [
        (Some(30.0), false, &[][..]),
        (Some(30.0), true, &[Unanswered]),
        (Some(-100.0), false, &[Unanswered]),
        (None, false, &[Unanswered]),
    ] {
        let mut fixture = create_fixture(-900.0, Some(2));
        let mut earlier_prompt = fixture.evidence.prompts[0].clone();
        (earlier_prompt.line, earlier_prompt.finished_s) = (1, 38.0);
        (earlier_prompt.at_s, earlier_prompt.sent_s) = (33.0, 33.0);
        let cause = "could not check for newer templates".into();
        fixture.evidence.prompts[0].outcome = PromptOutcome::Failed { cause };
        (fixture.evidence.prompts).extend(has_earlier_answer.then_some(earlier_prompt));
        fixture.add_fault(39.5, FaultAction::Link(LinkFault::Partition), &[REQUESTER]);
        let value = REQUESTER;
        (fixture.evidence.text_losses).extend(loss_s.map(|time_s| Timed { time_s, value }));
        fixture.assert_violations(expected);
    }
}

#[test]
fn an_earlier_template_wait_excuses_no_delay_beyond_its_engine_time() {
    let mut fixture = create_fixture(-900.0, Some(2));
    fixture.add_fault(89.0, FaultAction::Kill, &[REQUESTER]);
    fixture.add_fault(90.0, FaultAction::Start, &[REQUESTER]);
    let withheld = &mut fixture.evidence.prompts[0];
    (withheld.line, withheld.at_s, withheld.sent_s) = (1, 99.0, 99.0);
    (withheld.finished_s, withheld.outcome) = (150.0, create_answer(51.0, true));
    fixture.evidence.prompts.push(PromptEvidence {
        finished_s: 120.0,
        outcome: create_answer(20.0, true),
        ..create_prompt()
    });
    let delays = check_promises(&fixture.settings, &fixture.evidence).prompt_delays;
    let delay = delays.iter().find(|delay| delay.line == 2).unwrap();
    assert!(delay.template_wait_s < 0.5, "{delay:?}");
}

#[test]
fn fetching_a_client_profile_is_reported() {
    let template_token_count = MARKED_TEXT.split_whitespace().count() + 1;
    for (extra_count, expected) in [(0, &[][..]), (1, &[Privacy])] {
        let mut fixture = create_fixture(41.0, Some(1));
        let prompt = &mut fixture.evidence.prompts[0];
        prompt.template.client_profile = Some("voice".into());
        if let PromptOutcome::Answered { sources, .. } = &mut prompt.outcome {
            sources.fetched_tokens = template_token_count + extra_count;
        }
        fixture.assert_violations(expected);
    }
}
