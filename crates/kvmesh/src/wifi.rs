//! Compares this machine's Wi-Fi settings with those of docs/install.md, through `iw` and `batctl`.

use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::Path;
use std::process::Command;

/// A parameter of `iw dev IFACE set mesh_param`, its prescribed value, and the acceptable ones.
type MeshParameter = (&'static str, u32, RangeInclusive<u32>);

const HWMP_PARAMETERS: &[MeshParameter] = &[
    ("mesh_nolearn", 1, 1..=1),
    ("mesh_max_peer_links", 64, 64..=u32::MAX),
    ("mesh_hwmp_active_path_timeout", 65535, 65535..=u32::MAX),
    ("mesh_min_discovery_timeout", 1000, 1000..=u32::MAX),
    ("mesh_hwmp_max_preq_retries", 1, 0..=1),
    ("mesh_hwmp_preq_min_interval", 1000, 1000..=u32::MAX),
];
/// For an 802.11s interface that only carries the frames of batman-adv.
const BATMAN_PARAMETERS: &[MeshParameter] =
    &[("mesh_fwding", 0, 0..=0), ("mesh_nolearn", 1, 1..=1)];
const MIN_ORIGINATOR_INTERVAL_MS: u32 = 5000;

/// Returns one message for each setting that differs, with the command that corrects it.
pub fn list_wifi_warnings() -> Vec<String> {
    check_interfaces(Path::new("/sys/class/net"), &run_program)
}

/// Returns the output, which is empty if the interface lacks the setting, or `None` without the program.
fn run_program(arguments: &[&str]) -> Option<String> {
    let (program, arguments) = arguments.split_first()?;
    // Debian leaves /usr/sbin out of an ordinary user's PATH.
    let output = [Path::new(""), Path::new("/usr/sbin")]
        .into_iter()
        .map(|directory| {
            Command::new(directory.join(program))
                .args(arguments)
                .output()
        })
        .find(|result| !matches!(result, Err(error) if error.kind() == ErrorKind::NotFound))?;
    let output = output.ok().filter(|output| output.status.success());
    Some(output.map_or_else(String::new, |output| {
        String::from_utf8_lossy(&output.stdout).into()
    }))
}

type ProgramRunner<'a> = &'a dyn Fn(&[&str]) -> Option<String>;

fn check_interfaces(sysfs_directory: &Path, run_program: ProgramRunner) -> Vec<String> {
    let entries = sysfs_directory.read_dir().into_iter().flatten().flatten();
    let mut names: Vec<_> = entries
        .filter_map(|entry| entry.file_name().into_string().ok())
        .collect();
    names.sort();
    let mut warnings = Vec::new();
    for name in &names {
        let has_line = |file_name: &str, expected: &str| {
            std::fs::read_to_string(sysfs_directory.join(name).join(file_name))
                .is_ok_and(|content| content.lines().any(|line| line == expected))
        };
        let (program, interface_warnings) = if has_line("operstate", "down") {
            continue;
        } else if has_line("uevent", "DEVTYPE=batadv") {
            ("batctl", check_batman(name, run_program))
        } else if !has_line("uevent", "DEVTYPE=wlan") {
            continue;
        } else if has_line("master/uevent", "DEVTYPE=batadv") {
            ("iw", check_radio(name, BATMAN_PARAMETERS, run_program))
        } else {
            ("iw", check_radio(name, HWMP_PARAMETERS, run_program))
        };
        warnings.extend(interface_warnings.unwrap_or_else(|| {
            vec![format!(
                "The settings of {name} were not checked, because {program} is not installed"
            )]
        }));
    }
    warnings
}

fn check_radio(
    name: &str,
    parameters: &[MeshParameter],
    run_program: ProgramRunner,
) -> Option<Vec<String>> {
    let mut warnings = Vec::new();
    if run_program(&["iw", "dev", name, "get", "power_save"])?.starts_with("Power save: on") {
        warnings.push(format!(
            "Power save is on for {name}, which delays fetches. Run: iw dev {name} set power_save off"
        ));
    }
    let read_parameter =
        |parameter| run_program(&["iw", "dev", name, "get", "mesh_param", parameter]);
    let describe_mismatch = |parameter: &str, actual: &str, expected: &str| {
        format!(
            "{parameter} of {name} is {}, which slows a large mesh. Run: iw dev {name} set mesh_param {parameter}={expected}",
            actual.trim()
        )
    };
    let power_mode = read_parameter("mesh_power_mode")?;
    if matches!(power_mode.trim(), "light" | "deep") {
        warnings.push(describe_mismatch("mesh_power_mode", &power_mode, "active"));
    }
    for (parameter, expected, range) in parameters {
        let actual = read_parameter(parameter)?;
        if parse_number(&actual).is_some_and(|value| !range.contains(&value)) {
            warnings.push(describe_mismatch(parameter, &actual, &expected.to_string()));
        }
    }
    Some(warnings)
}

fn check_batman(name: &str, run_program: ProgramRunner) -> Option<Vec<String>> {
    let interval_ms = parse_number(&run_program(&["batctl", "meshif", name, "orig_interval"])?);
    let warning = (interval_ms.filter(|value| *value < MIN_ORIGINATOR_INTERVAL_MS)).map(|value| {
        format!(
            "orig_interval of {name} is {value} ms, which slows a large mesh. Run: batctl meshif {name} orig_interval {MIN_ORIGINATOR_INTERVAL_MS}"
        )
    });
    Some(Vec::from_iter(warning))
}

/// A unit may follow the number.
fn parse_number(output: &str) -> Option<u32> {
    output.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const WLAN: &str = "DEVTYPE=wlan\nIFINDEX=3\n";
    const BATMAN: &str = "DEVTYPE=batadv\n";

    /// `outputs` are by the last argument. Returns the command of each warning, or else all of it.
    fn list_corrections(files: &[(&str, &str)], outputs: Option<&[(&str, &str)]>) -> Vec<String> {
        let directory = tempfile::tempdir().unwrap();
        for (path, content) in files {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        let run_program = |arguments: &[&str]| {
            let entry = outputs?
                .iter()
                .find(|(key, _)| arguments.last() == Some(key));
            Some(entry.map_or_else(String::new, |(_, output)| format!("{output}\n")))
        };
        (check_interfaces(directory.path(), &run_program).iter())
            .map(|warning| warning.rsplit("Run: ").next().unwrap().to_owned())
            .collect()
    }

    #[test]
    fn only_active_radios_are_checked() {
        let files = [
            ("eth0/uevent", "IFINDEX=2\n"),
            ("wlan0/uevent", WLAN),
            ("wlan1/uevent", WLAN),
            ("wlan1/operstate", "down\n"),
        ];
        let corrections = list_corrections(&files, Some(&[("power_save", "Power save: on")]));
        assert_eq!(corrections, ["iw dev wlan0 set power_save off"]);
        assert!(list_corrections(&files, Some(&[("power_save", "Power save: off")])).is_empty());
        assert_eq!(
            list_corrections(&files, None),
            ["The settings of wlan0 were not checked, because iw is not installed"]
        );
    }

    #[test]
    fn mesh_parameters_depend_on_the_routing_protocol() {
        let outputs = [
            ("mesh_power_mode", "light"),
            ("mesh_fwding", "1"),
            ("mesh_nolearn", "1"),
            ("mesh_max_peer_links", "99"),
            ("mesh_hwmp_active_path_timeout", "5000 TUs"),
            ("orig_interval", "1000"),
        ];
        let files = [
            ("mesh0/uevent", WLAN),
            ("mesh0/master/uevent", BATMAN),
            ("bat0/uevent", BATMAN),
        ];
        let expected = [
            "iw dev mesh0 set mesh_param mesh_power_mode=active",
            "iw dev mesh0 set mesh_param mesh_hwmp_active_path_timeout=65535",
        ];
        assert_eq!(list_corrections(&files[..1], Some(&outputs)), expected);
        let expected = [
            "batctl meshif bat0 orig_interval 5000",
            "iw dev mesh0 set mesh_param mesh_power_mode=active",
            "iw dev mesh0 set mesh_param mesh_fwding=0",
        ];
        assert_eq!(list_corrections(&files, Some(&outputs)), expected);
    }
}
