//! Runs the reads that a box's [`CurrencyTracker`](kvmesh_log::currency::CurrencyTracker) asks for.

use futures::FutureExt;
use futures::future::OptionFuture;
use kvmesh_log::currency::Read;
use tokio::time::sleep_until;

use crate::mesh::Mesh;

pub(crate) async fn run_reads(mesh: Mesh) {
    let monitor = mesh.currency();
    let mut running_read = None;
    let mut task = OptionFuture::default();
    loop {
        let update = monitor.wait_for_update();
        let member_count = mesh.get_members().len();
        let (read, deadline) = monitor.access_tracker(|tracker, now| {
            tracker.set_member_count(member_count);
            (tracker.poll_read(now), tracker.poll_timeout())
        });
        if read != running_read {
            running_read = read;
            task = read.map(|read| run_read(&mesh, read).boxed().fuse()).into();
        }
        let timer = OptionFuture::from(deadline.map(|time| sleep_until(time.into())));
        tokio::select! {
            biased;
            () = update => {}
            Some(()) = timer => {}
            Some(()) = &mut task => {}
        }
    }
}

async fn run_read(mesh: &Mesh, read: Read) {
    while mesh.catch_up().await.is_err() {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    mesh.currency()
        .update_tracker(|tracker, now| tracker.finish_read(read, now));
}
