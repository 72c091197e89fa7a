//! Measures in virtual time how long a revocation takes to reach every connected box, from the
//! operator's submission, when 20 % of the boxes lost power just before it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_lab::cluster::{Cluster, ClusterSettings, ModelVariant};
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::replay::Replay;
use kvmesh_lab::simulation::SimulatedCluster;
use kvmesh_lab::workload::parse_workload;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};

const DOWN_SHARE: f64 = 0.2;
const PROMISED_DELAY: Duration = Duration::from_secs(60);
const TRIAL_INTERVAL: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Parser)]
struct Options {
    /// Trials run during its measured period, and then on the idle mesh
    workload: PathBuf,
    #[arg(long, default_value_t = 10)]
    idle_trial_count: usize,
}

struct Experiment {
    cluster: SimulatedCluster,
}

impl Experiment {
    /// Returns the time until the last of `nodes` with a route to `origin` has dropped `revoked_id`.
    async fn wait_until_dropped(
        &self,
        nodes: &[usize],
        origin: usize,
        revoked_id: NodeId,
    ) -> Result<Duration> {
        let start_time = Instant::now();
        for &node in nodes {
            let mesh = self.cluster.get_mesh(node)?;
            let route = (self.cluster.network())
                .access_model(|model| model.compute_path_airtime(origin, node));
            while route.is_some()
                && (mesh.get_member(&revoked_id).is_some()
                    || mesh.transport().has_session(&revoked_id))
                && start_time.elapsed() < TRIAL_INTERVAL
            {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(start_time.elapsed())
    }

    /// Revokes one of `members`. Returns the delay on the running boxes, and that on the others
    /// from their restart.
    async fn run_trial(&self, members: &mut Vec<usize>, rng: &mut StdRng) -> Result<[Duration; 2]> {
        let end_time = Instant::now() + TRIAL_INTERVAL;
        members.shuffle(rng);
        let revoked_id = self
            .cluster
            .get_mesh(members.pop().context("no members")?)?
            .local_id();
        let (down, running) =
            members.split_at((DOWN_SHARE * self.cluster.count_nodes() as f64) as usize);
        for &node in down {
            self.cluster.stop_node(node, true).await?;
        }
        let change = self.cluster.operator().sign_revocation(revoked_id)?;
        let mesh = self.cluster.get_mesh(running[0])?;
        let submit = async move { mesh.submit_change(&change.encoded).await };
        let (confirmation, running_delay) = tokio::join!(
            self.cluster.network().run_on_node(running[0], submit),
            self.wait_until_dropped(running, running[0], revoked_id)
        );
        confirmation.context("the node stopped")??;
        sleep_until(end_time - PROMISED_DELAY).await;
        let start_node = |node: &usize| self.cluster.start_node(*node, ModelVariant::default());
        let starts = join_all(down.iter().map(start_node)).await;
        starts.into_iter().collect::<Result<()>>()?;
        let restarted_delay = (self.wait_until_dropped(down, running[0], revoked_id)).await?;
        sleep_until(end_time).await;
        Ok([running_delay?, restarted_delay])
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let options = Options::parse();
    let workload = parse_workload(&std::fs::read(&options.workload)?)?;
    let scenario = &workload.scenario;
    let settings = ClusterSettings::new(scenario.clone(), LabPolicy::Default);
    let experiment = Experiment {
        cluster: SimulatedCluster::start(&settings, true).await?,
    };
    let replay = Replay::new(&workload, &settings);
    replay.replay_history(&experiment.cluster).await?;

    let mut members: Vec<_> = (0..scenario.node_count).collect();
    let mut rng = StdRng::seed_from_u64(scenario.seed);
    let mut longest_delay = Duration::ZERO;
    let mut run_trials = async |load: &str, trial_count: usize| {
        for _ in 0..trial_count {
            let [running, restarted] = experiment.run_trial(&mut members, &mut rng).await?;
            println!("{load}: running boxes {running:.1?}, restarted boxes {restarted:.1?}");
            longest_delay = longest_delay.max(running).max(restarted);
        }
        anyhow::Ok(())
    };
    // The replay ends by stopping all nodes, so the trials end first and cancel it.
    let peak_trial_count = (scenario.duration_s / TRIAL_INTERVAL.as_secs_f64()) as usize - 1;
    tokio::select! {
        biased;
        result = async {
            sleep(TRIAL_INTERVAL).await;
            run_trials("peak", peak_trial_count).await
        } => result?,
        result = replay.replay_measured(&experiment.cluster, Instant::now()) => {
            result?;
            anyhow::bail!("the workload ended during a trial");
        }
    }
    sleep(10 * TRIAL_INTERVAL).await;
    run_trials("idle", options.idle_trial_count).await?;
    ensure!(
        longest_delay <= PROMISED_DELAY,
        "the longest delay, {longest_delay:?}, exceeds {PROMISED_DELAY:?}"
    );
    Ok(())
}
