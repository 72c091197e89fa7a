//! The tasks of one start of a node, which can be paused or killed together.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use kvmesh_platform::Spawner;
use kvmesh_platform::lookup_scope::{get_current_lookup, run_in_lookup};
use parking_lot::Mutex;
use tokio::task::AbortHandle;

use crate::heap::allocate_for;

#[derive(Default)]
struct State {
    node: usize,
    is_killed: bool,
    has_panicked: bool,
    is_paused: bool,
    /// The tasks that were woken during the pause.
    deferred_wakers: Vec<Waker>,
    tasks: BTreeMap<u64, AbortHandle>,
    next_task_id: u64,
}

#[derive(Clone)]
pub(crate) struct Process(Arc<Mutex<State>>);

impl Process {
    pub fn new(node: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            node,
            ..State::default()
        })))
    }

    pub fn is_killed(&self) -> bool {
        self.0.lock().is_killed
    }

    pub fn has_panicked(&self) -> bool {
        self.0.lock().has_panicked
    }

    pub fn kill(&self) {
        let mut state = self.0.lock();
        state.is_killed = true;
        let tasks = std::mem::take(&mut state.tasks);
        drop(state);
        tasks.values().for_each(AbortHandle::abort);
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut state = self.0.lock();
        state.is_paused = is_paused;
        state.deferred_wakers.drain(..).for_each(Waker::wake);
    }
}

impl Spawner for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let task = match get_current_lookup() {
            Some(lookup_id) => run_in_lookup(lookup_id, task).boxed(),
            None => task,
        };
        let mut task = AssertUnwindSafe(task).catch_unwind();
        let task_id = {
            let mut state = self.0.lock();
            if state.is_killed {
                return;
            }
            state.next_task_id += 1;
            state.next_task_id
        };
        let process = self.clone();
        // The lock is not held here: a runtime that is shutting down drops the task at once.
        let handle = tokio::spawn(std::future::poll_fn(move |context| {
            let mut state = process.0.lock();
            if state.is_paused {
                state.deferred_wakers.push(context.waker().clone());
                return Poll::Pending;
            }
            let node = state.node;
            drop(state);
            allocate_for(Some(node), || task.poll_unpin(context)).map(|result| {
                let mut state = process.0.lock();
                state.tasks.remove(&task_id);
                state.has_panicked |= result.is_err();
            })
        }));
        self.0.lock().tasks.insert(task_id, handle.abort_handle());
    }
}
