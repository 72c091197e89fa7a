//! Finds swap that can reach the card, where it would keep prompts unencrypted, even after a reset.

use std::fs::read_to_string;
use std::path::Path;

pub fn list_swap_warnings() -> Vec<String> {
    check_swap_areas(Path::new("/"))
}

fn check_swap_areas(root_directory: &Path) -> Vec<String> {
    // A kernel without swap has neither file, and one without zram writeback lacks the second.
    let read_file = |path: &str| read_to_string(root_directory.join(path)).unwrap_or_default();
    let describe_area = |line: &str| {
        let path = line.split_whitespace().next()?;
        let Some(index) = path.strip_prefix("/dev/zram") else {
            return Some(format!("The swap area {path}"));
        };
        let backing_device = read_file(&format!("sys/block/zram{index}/backing_dev"));
        let backing_device = backing_device.trim();
        (!["", "none"].contains(&backing_device))
            .then(|| format!("The swap area {path} writes idle pages to {backing_device}, and so"))
    };
    let table = read_file("proc/swaps");
    let descriptions = table.lines().skip(1).filter_map(describe_area);
    descriptions
        .map(|description| {
            format!(
                "{description} can keep prompts on the card; turn it off, as in step 3 of install.md"
            )
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_zram_without_a_backing_device_is_safe() {
        let root = tempfile::tempdir().unwrap();
        assert!(check_swap_areas(root.path()).is_empty());
        let table = "Filename\t\tType\t\tSize\t\tUsed\t\tPriority\n\
            /var/swap    file\t\t524284\t\t0\t\t-2\n\
            /dev/zram0   partition\t524284\t\t0\t\t100\n\
            /dev/zram1   partition\t524284\t\t0\t\t100\n\
            /dev/zram2   partition\t524284\t\t0\t\t100\n";
        for (path, content) in [
            ("proc/swaps", table),
            ("sys/block/zram0/backing_dev", "none\n"),
            ("sys/block/zram1/backing_dev", "/dev/loop0\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        let warnings = check_swap_areas(root.path());
        assert_eq!(warnings.len(), 2, "{warnings:?}");
        assert!(warnings[0].contains("/var/swap"));
        assert!(warnings[1].contains("/dev/zram1 writes idle pages to /dev/loop0"));
    }
}
