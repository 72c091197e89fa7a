//! What the holder of a box's card can read.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::harness::{TestBox, create_text, wait_until};

const FIXTURE_DIRECTORY: &str = "tests/compatibility/0.3.0/standalone/blocks";

/// An open file keeps its sectors after its deletion, as a card does.
fn open_files(directory: &Path, name_part: &str) -> BTreeMap<PathBuf, File> {
    (fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path()))
    .filter(|path| {
        path.file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .contains(name_part)
    })
    .map(|path| (path.clone(), File::open(path).unwrap()))
    .collect()
}

fn assert_overwritten(files: BTreeMap<PathBuf, File>) {
    assert!(!files.is_empty());
    for (path, mut file) in files {
        let mut content = Vec::new();
        file.read_to_end(&mut content).unwrap();
        assert!(
            !content.is_empty() && content.iter().all(|byte| *byte == 0),
            "{path:?}"
        );
    }
}

#[test]
fn private_state_is_encrypted_and_reset_destroys_its_key_and_its_salt() {
    let mut test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let directory = test_box.config.data_directory.clone();
    let list_paths =
        |name_part| Vec::from_iter(open_files(&directory.join("blocks"), name_part).into_keys());
    let text = create_text("secret", 300);
    test_box.check_answer(&text, "question", false);
    test_box.wait_until_saved(300);
    // A marked prompt stores the same state as plaintext.
    test_box.check_answer(&text, "question", true);
    test_box.wait_until_saved(600);
    test_box.stop_process(Signal::TERM);
    let shared_content = fs::read(&list_paths("-shared-0-")[0]).unwrap();
    let state = &shared_content[shared_content.len() / 2..][..32];
    let private_paths = list_paths("-private-0-");
    let private_content = fs::read(&private_paths[0]).unwrap();
    assert!(
        private_content
            .windows(state.len())
            .all(|window| window != state)
    );

    let key_files = open_files(&directory.join("keys"), "");
    test_box.run_json_command(&["reset", "--yes"]);
    assert_overwritten(key_files);
    test_box.start_process();
    test_box.check_answer(&text, "question", false);
    let new_paths = wait_until("the block is saved again", || {
        (directory
            .join("blocks")
            .exists()
            .then(|| list_paths("-private-0-")))
        .filter(|paths| {
            paths
                .iter()
                .any(|path| path.extension().unwrap() == "block")
        })
    });
    assert_ne!(new_paths, private_paths);
}

#[test]
fn plaintext_files_of_an_earlier_release_are_overwritten_by_a_start_or_a_reset() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(FIXTURE_DIRECTORY);
    for resets in [false, true] {
        let mut test_box = TestBox::start_with(|_| {});
        test_box.stop_process(Signal::TERM);
        let directory = test_box.config.data_directory.join("blocks");
        fs::create_dir_all(&directory).unwrap();
        for path in open_files(&fixture, "-private-").keys() {
            fs::copy(path, directory.join(path.file_name().unwrap())).unwrap();
        }
        let files = open_files(&directory, "-private-");
        if resets {
            test_box.run_json_command(&["reset", "--yes"]);
        } else {
            test_box.start_process();
            for (path, file) in &files {
                wait_until("the file is encrypted", || {
                    let (mut bytes, offset) = ([1; 8], file.metadata().unwrap().len() - 8);
                    std::os::unix::fs::FileExt::read_exact_at(file, &mut bytes, offset).unwrap();
                    (fs::read(path).unwrap().starts_with(b"KVME") && bytes == [0; 8]).then_some(())
                });
            }
        }
        assert_overwritten(files);
    }
}

#[test]
fn upgraded_box_writes_neither_names_nor_statistics_that_outlive_its_key() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(FIXTURE_DIRECTORY);
    let mut test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    test_box.stop_process(Signal::TERM);
    let directory = test_box.config.data_directory.clone();
    let block_directory = directory.join("blocks");
    let list_paths = || BTreeSet::from_iter(open_files(&block_directory, "-private-").into_keys());
    let mut upgrade_and_save = || {
        test_box.run_json_command(&["reset", "--yes"]);
        fs::create_dir_all(&block_directory).unwrap();
        let (path, _) = open_files(&fixture, "-private-").pop_first().unwrap();
        fs::copy(&path, block_directory.join(path.file_name().unwrap())).unwrap();
        let earlier_paths = list_paths();
        test_box.start_process();
        test_box.check_answer(&create_text("secret", 600), "question", false);
        test_box.wait_until_saved(600);
        test_box.stop_process(Signal::TERM);
        &list_paths() - &earlier_paths
    };
    let (first_paths, second_paths) = (upgrade_and_save(), upgrade_and_save());
    assert!(!first_paths.is_empty() && !second_paths.is_empty());
    assert!(first_paths.is_disjoint(&second_paths));
    assert!(
        fs::read(directory.join("state/node"))
            .unwrap()
            .starts_with(b"KVME")
    );
}
