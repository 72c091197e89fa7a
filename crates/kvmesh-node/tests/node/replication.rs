//! Computing templates ahead of demand.

use kvmesh_sim::run_simulation;

use crate::harness::*;

#[test]
fn template_spreads_from_its_first_use() {
    run_simulation(async {
        let mesh = TestMesh::start(6, Settings::default()).await;
        let request = create_marked_request(&create_text("word", 1500));
        mesh.ask(0, request.clone()).await;
        sleep_seconds(600).await;
        mesh.network.kill_node(0);
        for index in 1..6 {
            let answer = mesh.ask(index, request.clone()).await;
            assert!(answer.sources.count_cached_tokens() > 750, "{answer:?}");
        }
    });
}

#[test]
fn trending_template_is_ready_on_boxes_that_never_used_it() {
    run_simulation(async {
        let mesh = TestMesh::start(12, Settings::default()).await;
        let request = create_marked_request(&create_text("word", 1200));
        futures::future::join_all((0..5).map(|index| mesh.ask(index, request.clone()))).await;
        sleep_seconds(2).await;
        for answer in
            futures::future::join_all((5..12).map(|index| mesh.ask(index, request.clone()))).await
        {
            assert!(answer.sources.local_tokens >= 1200, "{answer:?}");
        }
    });
}

#[test]
fn edit_recomputes_the_templates_that_extend_it() {
    run_simulation(async {
        let mesh = TestMesh::start(4, Settings::default()).await;
        let (old_text, new_text, suffix) = (
            create_text("old", 600),
            create_text("new", 600),
            create_text("suffix", 900),
        );
        mesh.publish_template("house", &old_text).await;
        sleep_seconds(60).await;
        for index in 0..2 {
            mesh.ask(index, create_marked_request(&format!("{old_text}{suffix}")))
                .await;
        }
        sleep_seconds(300).await;
        mesh.publish_template("house", &new_text).await;
        sleep_seconds(300).await;
        let answer = mesh
            .ask(3, create_marked_request(&format!("{new_text}{suffix}")))
            .await;
        assert!(answer.sources.count_cached_tokens() > 1100, "{answer:?}");
    });
}

#[test]
fn background_work_yields_to_a_prompt() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let idle_ttft_s = mesh.ask(1, create_request("first", 0)).await.ttft_s;
        mesh.publish_template("house", &create_text("word", 3000))
            .await;
        sleep_seconds(10).await;
        assert!(mesh.ask(1, create_request("second", 0)).await.ttft_s <= idle_ttft_s + 0.2);
        assert!(mesh.nodes[1].get_status().background_compute_s > 5.0);
    });
}
