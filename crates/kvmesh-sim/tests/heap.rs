//! The attribution of heap memory to nodes.

use kvmesh_core::trace::Event;
use kvmesh_platform::Disk;
use kvmesh_sim::{CountingAllocator, LinkConfig, SimNetwork, get_heap_bytes, run_simulation};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn node_is_charged_for_its_allocations_but_not_for_its_files_or_events() {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(2));
        let platform = network.start_node(1);
        let task = async move {
            let parts = vec![vec![1; 500_000].into()];
            platform
                .disk
                .write("state/file", parts, true)
                .await
                .unwrap();
            platform.observer.record_event(Event::NeighborsChanged {
                neighbors: vec![kvmesh_core::identity::PublicKey([0; 32]); 10_000],
            });
            let mut buffer = vec![0u8; 1000];
            buffer.resize(1_000_000, 1);
            buffer
        };
        let buffer = network.run_on_node(1, task).await.unwrap();
        assert!((1_000_000..1_010_000).contains(&get_heap_bytes(1)));
        assert_eq!(get_heap_bytes(0), 0);
        drop(buffer);
        assert!(get_heap_bytes(1) < 10_000);
    });
}
