//! Block files of format version 1 do not record which boxes their state rests on.

use kvmesh_net::mesh::{TemplateEdit, ViewScope};
use kvmesh_node::CompletionRequest;
use kvmesh_sim::run_simulation;

use crate::attestation::downgrade_files;
use crate::harness::*;

async fn edit_house_template(mesh: &TestMesh, index: usize, edit: TemplateEdit) {
    let (operator, mesh) = (create_operator(), mesh.get_mesh(index));
    let view = operator
        .get_view(mesh, &ViewScope::Templates)
        .await
        .unwrap();
    let change = operator.sign_template_edit(&view, "house", edit, 0);
    mesh.submit_change(&change.unwrap().encoded).await.unwrap();
}

async fn start_with_revoked_publisher(text: &str, request: &CompletionRequest) -> TestMesh {
    let mesh = TestMesh::start(4, Settings::default()).await;
    mesh.publish_template("house", text).await;
    sleep_seconds(60).await;
    mesh.ask(1, request.clone()).await;
    mesh.revoke_node(0, 2).await;
    mesh
}

#[test]
fn wrong_state_of_a_published_text_does_not_survive_the_upgrade() {
    let publish = |text: &str| TemplateEdit::Publish(text.into());
    let text = create_text("house", 700);
    let extended_text = text.clone() + &create_text("own", 400);
    let edit_sequences = [
        vec![],
        vec![publish(&text)],
        vec![publish("another text")],
        vec![TemplateEdit::Remove],
        vec![TemplateEdit::Remove, publish(&text)],
        // The removal leaves the history.
        (std::iter::once(TemplateEdit::Remove))
            .chain((0..10).map(|number| publish(&format!("edit {number}"))))
            .collect(),
    ];
    let requests = [
        create_request(&text, 0),
        create_request(&extended_text, 0),
        create_marked_request(&extended_text),
        // Its first token's state can be that of the preceding prompt.
        create_request(&create_text("diary", 400), 0),
    ];
    for edits in &edit_sequences {
        for request in &requests {
            run_simulation(async {
                let mut mesh = start_with_revoked_publisher(&text, request).await;
                for edit in edits {
                    edit_house_template(&mesh, 1, edit.clone()).await;
                }
                sleep_seconds(60).await;
                downgrade_files(&mut mesh, 1, true).await;
                mesh.ask(1, request.clone()).await;
                // The recomputed blocks replace the rejected files.
                sleep_seconds(60).await;
                mesh.restart_node(1).await;
                let answer = mesh.ask(1, request.clone()).await;
                assert!(answer.sources.computed_tokens < 16, "{answer:?}");
            });
        }
    }
}

#[test]
fn version_1_blocks_are_used_while_every_trusted_box_is_a_member() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("house", 700);
        mesh.publish_template("house", &text).await;
        for edit in [
            TemplateEdit::Remove,
            TemplateEdit::Publish(text.as_str().into()),
        ] {
            edit_house_template(&mesh, 0, edit).await;
        }
        let request = create_request(&(text + &create_text("own", 400)), 0);
        mesh.ask(1, request.clone()).await;
        sleep_seconds(60).await;
        downgrade_files(&mut mesh, 1, false).await;
        let answer = mesh.ask(1, request).await;
        assert!(answer.sources.computed_tokens < 16, "{answer:?}");
    });
}
