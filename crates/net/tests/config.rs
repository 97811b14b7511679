//! Reading cluster files, good and bad.

use std::fs;

use hopcheck_net::{Config, ConfigError};
use tempfile::TempDir;

const FILE: &str = r#"cluster = "one"
network = "network.json"

[[nodes]]
name = "log1"
role = "log"
address = "[::1]:7000"
data_dir = "data"
"#;

fn load(folder: &TempDir, text: &str) -> Result<Config, ConfigError> {
    let path = folder.path().join("cluster.toml");
    fs::write(&path, text).unwrap();
    Config::load(&path)
}

#[test]
fn paths_count_from_the_file_and_its_line_endings_make_no_difference() {
    let folder = TempDir::new().unwrap();
    let config = load(&folder, FILE).unwrap();
    assert_eq!(config.nodes[0].data_dir, Some(folder.path().join("data")));
    assert_eq!(load(&folder, &format!("\u{feff}{}", FILE.replace('\n', "\r\n"))).unwrap(), config);
    let copy = folder.path().join("copy.toml");
    config.save(&copy).unwrap();
    assert_eq!(Config::load(&copy).unwrap(), config);
}

#[test]
fn each_mistake_is_named() {
    let folder = TempDir::new().unwrap();
    let twice = format!("{FILE}{}", &FILE[FILE.find("[[").unwrap()..]);
    for (text, words) in [
        (FILE.replace("network =", "netwrok ="), "line 2"),
        (FILE.replace("\"log\"", "\"leader\""), "expected one of `log`, `verifier`, `gateway`"),
        (FILE.replace("\"log\"", "\"gateway\""), "no node has the role `log`"),
        (FILE.replace(":7000", ""), "as host:port"),
        (FILE.replace("data_dir = \"data\"", ""), "needs a `data_dir`"),
        (FILE.replace("log1", "../x"), "letters, digits"),
        (format!("replicas = 0\n{FILE}"), "`replicas` must be 1 or more"),
        (twice, "two nodes are named `log1`"),
    ] {
        let error = load(&folder, &text).unwrap_err().to_string();
        assert!(error.contains("cluster.toml") && error.contains(words), "{error}");
    }
}

#[test]
fn naming_a_log_keeps_the_files_comments_and_mode() {
    use std::os::unix::fs::PermissionsExt;
    let (folder, id) = (tempfile::tempdir().unwrap(), hopcheck_net::HistoryId);
    let (path, link) = (folder.path().join("east.toml"), folder.path().join("cluster.toml"));
    let head = "# Ours.\ncluster = \"east\" # The first.\n";
    let rest = "network = \"n.json\"\n[log]\n[[nodes]]\nname = \"a\"\nrole = \"log\"\n\
                address = \"h:1\"\ndata_dir = \"a\"\n";
    std::fs::write(&path, format!("{head}{rest}")).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
    std::os::unix::fs::symlink(&path, &link).unwrap();
    for number in [7, 8] {
        Config::write_log_id(&link, id(number)).unwrap();
        let written = std::fs::read_to_string(&path).unwrap();
        assert_eq!(written, format!("{head}log_id = \"{number}\"\n{rest}"));
        assert_eq!(Config::load(&link).unwrap().log_id.get(), Some(id(number)));
    }
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);

    // A second key of that name would make the file unreadable.
    let quoted = format!("'log_id' = \"7\"\n{head}{rest}");
    std::fs::write(&path, &quoted).unwrap();
    assert!(Config::write_log_id(&path, id(8)).is_err());
    assert_eq!(std::fs::read_to_string(&path).unwrap(), quoted);
}
