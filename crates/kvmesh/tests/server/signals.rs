//! SIGTERM and SIGINT give exit status 0 at any moment.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::TestBox;

const SIGNALS: [Signal; 2] = [Signal::TERM, Signal::INT];

#[test]
fn signal_during_model_loading_gives_status_0() {
    let mut test_box = TestBox::new();
    // Opening a FIFO without a writer blocks, so the loading never ends.
    let model_path = test_box.directory.path().join("model.gguf");
    mkfifoat(CWD, &model_path, Mode::RUSR).unwrap();
    test_box.config.lab.stand_in = None;
    test_box.config.model.path = Some(model_path);
    for signal in SIGNALS {
        let mut command = test_box.create_command(&["serve", "--log-level", "info"]);
        let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("loading and checking the model")));
        kill_process(Pid::from_child(&process), signal).unwrap();
        assert_eq!(process.wait().unwrap().code(), Some(0), "{signal:?}");
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn signal_during_prefill_or_generation_gives_status_0() {
    for run_index in 0..24 {
        let mut test_box = TestBox::start_with(TestBox::use_real_model);
        let interrupts_prefill = run_index < 4;
        let prompt = "1, 2, 3, 4, ".repeat(if interrupts_prefill { 300 } else { 3 });
        let url = format!("{}/v1/completions", test_box.url);
        let client = std::thread::spawn(move || {
            let request =
                json!({"prompt": prompt, "stream": true, "temperature": 0, "max_tokens": 400});
            let response = ureq::post(url).send_json(request).ok()?;
            let mut lines = BufReader::new(response.into_body().into_reader()).lines();
            lines.nth(4)?.ok()?;
            // An open connection keeps the generation running.
            Some(lines)
        });
        if interrupts_prefill {
            std::thread::sleep(Duration::from_millis(300));
            test_box.stop_process(SIGNALS[run_index % 2]);
            client.join().unwrap();
        } else {
            let _lines = client.join().unwrap().expect("the answer did not start");
            test_box.stop_process(SIGNALS[run_index % 2]);
        }
    }
}
