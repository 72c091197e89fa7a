use async_trait::async_trait;
use kvmesh_core::trace::Event;
use kvmesh_platform::Disk;
use kvmesh_sim::SimDisk;

use super::*;
use crate::cluster::{Answer, ChatRequest};
use crate::evidence::PromptOutcome;
use crate::links::TrafficCounters;
use crate::policy::LabPolicy;
use crate::workload::{FaultAction, LinkFault, Publication, parse_workload};

/// A node that reports one event as soon as it starts, but is ready only 5 s later.
#[derive(Default)]
struct SlowStartCluster {
    events: RefCell<Vec<(Instant, Event)>>,
}

#[async_trait(?Send)]
impl Cluster for SlowStartCluster {
    async fn send_prompt(&self, _: usize, _: &ChatRequest) -> Result<Answer> {
        Ok(Answer {
            text: "wrong".into(),
            first_token_time: Instant::now(),
            end_time: Instant::now(),
            sources: Default::default(),
            template: Default::default(),
        })
    }

    async fn publish_template(&self, _: &Publication) -> Result<()> {
        Ok(())
    }

    async fn stop_node(&self, _: usize, _: bool) -> Result<()> {
        Ok(())
    }

    async fn start_node(&self, _: usize, _: ModelVariant) -> Result<()> {
        sleep(Duration::from_millis(10)).await;
        self.events
            .borrow_mut()
            .push((Instant::now(), Event::PromptFinished { lookup_id: 0 }));
        sleep(Duration::from_millis(4990)).await;
        Ok(())
    }

    fn set_paused(&self, _: usize, _: bool) -> Result<()> {
        Ok(())
    }

    fn apply_link_fault(&self, _: LinkFault, _: &[usize]) {}

    fn get_disk(&self, _: usize) -> Arc<dyn Disk> {
        Arc::new(SimDisk::new(0))
    }

    fn get_traffic(&self) -> TrafficCounters {
        TrafficCounters::default()
    }

    fn take_trace_events(&self, _: usize) -> Result<Vec<(Instant, Event)>> {
        Ok(self.events.take())
    }
}

/// Replays a restart and a simultaneous prompt, with a change of cluster before time 0.
async fn replay_restart() -> Evidence {
    let content = br#"{"type":"scenario","name":"test","nodes":1,"topology":"flat","link_mbps":[2,8],"loss":0,"flash_mb":1,"duration_s":9,"seed":1}
{"type":"fault","at_s":1,"action":"kill","nodes":[0]}
{"type":"fault","at_s":2,"action":"start","nodes":[0]}
{"type":"prompt","at_s":2,"node":0,"instructions":[],"user_tokens":4,"max_tokens":2}"#;
    let workload = parse_workload(content).unwrap();
    let settings = ClusterSettings::new(workload.scenario.clone(), LabPolicy::Textbook);
    let (replay, cluster) = (
        Replay::new(&workload, &settings),
        SlowStartCluster::default(),
    );
    replay.replay_history(&cluster).await.unwrap();
    replay.suspend_cluster(&cluster).await.unwrap();
    let history_end = Instant::now();
    replay.resume_cluster(&cluster).await.unwrap();
    replay.replay_measured(&cluster, history_end).await.unwrap();
    replay.finish().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn start_is_recorded_before_the_first_event_of_the_process() {
    let evidence = replay_restart().await;
    let starts = evidence
        .faults
        .iter()
        .filter(|fault| fault.value.action == FaultAction::Start);
    let start_times_s: Vec<f64> = starts.map(|fault| fault.time_s).collect();
    assert_eq!(start_times_s, [-5.0, 2.0]);
    let event_times_s: Vec<f64> = evidence.traces[0]
        .iter()
        .map(|event| event.time_s)
        .collect();
    assert!(start_times_s[0] < event_times_s[0] && start_times_s[1] < event_times_s[1]);
}

#[tokio::test(start_paused = true)]
async fn prompt_waits_for_a_starting_node_and_the_wait_counts() {
    let outcome = replay_restart().await.prompts.remove(0).outcome;
    assert!(
        matches!(
            outcome,
            PromptOutcome::Answered {
                ttft_s: 5.0,
                is_identical: false,
                ..
            }
        ),
        "{outcome:?}"
    );
}
