//! Measures what the proxy adds to a write, with a cluster and simulated switches on loopback.
//!
//!     wave HOPCHECK FOLDER PORT SWITCHES WRITES_A_SECOND SECONDS
//!
//! Each write moves a route of its own between a leaf's uplinks, so none waits for another's install. Writes
//! go out on time whether or not earlier ones are answered, and each is timed from when it was due.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hopcheck_proxy::grpc::{Connection, Method, encode};
use hopcheck_proxy::p4::*;
use hopcheck_proxy::simulated::Switches;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tokio::process::Command;

const MAPPING: &str =
    "tables.routes = { kind = 'routes', dst = 'dst' }\nactions.forward.port = 'port'";
const PRIMARY: Option<Uint128> = Some(Uint128 { high: 0, low: 1 });
const ROUTES_A_LEAF: u64 = 16;
const CONNECTIONS: usize = 64;

struct Wave {
    leaves: u64,
    rate: u64,
    seconds: u64,
    written: u64,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [hopcheck, folder, numbers @ ..] = &args[..] else {
        anyhow::bail!("see the source for usage")
    };
    let numbers: Vec<u64> = numbers.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [port, leaves, rate, seconds] = numbers[..] else { anyhow::bail!("give four numbers") };
    let hopcheck = Path::new(hopcheck).canonicalize()?;
    std::fs::create_dir(folder)?;
    std::env::set_current_dir(folder)?;
    write_network(leaves)?;
    let mut up = Command::new(&hopcheck);
    up.args(["up", "--dir", "cluster", "--network", "network.json", "--port", &port.to_string()]);
    let mut up = up.stdout(Stdio::piped()).spawn()?;
    ready(up.stdout.take()).await?;
    let measured = Wave { leaves, rate, seconds, written: 0 }.compare(&hopcheck, port).await;
    Command::new("sh")
        .args(["-c", &format!("kill {}", up.id().context("it has stopped")?)])
        .status()
        .await?;
    up.wait().await?;
    measured
}

async fn ready(output: Option<impl AsyncRead + Unpin + Send + 'static>) -> anyhow::Result<()> {
    let mut lines = BufReader::new(output.expect("it is piped")).lines();
    while !lines.next_line().await?.context("hopcheck has stopped")?.starts_with("ready") {}
    tokio::spawn(async {
        tokio::io::copy(&mut lines.into_inner(), &mut tokio::io::stderr()).await
    });
    Ok(())
}

/// Two spines, which deliver everything.
fn write_network(leaves: u64) -> std::io::Result<()> {
    let names = (0..leaves).map(|it| format!("leaf{it}")).chain(["spine1".into(), "spine2".into()]);
    let link = |leaf, up| {
        json!([format!("leaf{leaf}"), format!("{up}"), format!("spine{up}"), format!("{leaf}")])
    };
    let links = Vec::from_iter((0..leaves).flat_map(|leaf| [link(leaf, 1), link(leaf, 2)]));
    let switches = Vec::from_iter(names.map(|it| json!({"name": it})));
    let base = |name| json!({"switch": name, "ops": [{"op": "set_route", "dst": "0.0.0.0/0", "action": "deliver"}]});
    std::fs::write("network.json", json!({"switches": switches, "links": links}).to_string())?;
    std::fs::write("base.jsonl", format!("{}\n{}\n", base("spine1"), base("spine2")))?;
    std::fs::write("mapping.toml", MAPPING)
}

impl Wave {
    async fn compare(mut self, hopcheck: &Path, port: u64) -> anyhow::Result<()> {
        let [server, proxied, direct] = [0, 40, 41].map(|it| format!("127.0.0.1:{}", port + it));
        Command::new(hopcheck).args(["load", "--server", &server, "base.jsonl"]).output().await?;
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(direct.parse()?)?;
        let listener = socket.listen(self.leaves as u32)?.into_std()?;
        tokio::spawn(Switches::new(0, Box::new(|_, _| {})).serve(listener, None)?);
        let connection = Connection::new(&direct, None)?;
        let primaries = stream::iter(0..self.leaves).map(|it| take_over(&connection, it));
        let _streams: Vec<_> = primaries.buffered(64).try_collect().await?;
        self.measure("direct", &direct).await?;
        for mode in ["observe", "enforce"] {
            let switch = |it| {
                format!("[[switches]]\nname = 'leaf{it}'\ndevice_id = {it}\naddress = '{direct}'\n")
            };
            let head = format!("listen = '{proxied}'\nmode = '{mode}'\nmapping = 'mapping.toml'\n");
            std::fs::write("proxy.toml", head + &String::from_iter((0..self.leaves).map(switch)))?;
            let mut proxy = Command::new(hopcheck);
            proxy.args(["proxy", "--server", &server, "proxy.toml"]).kill_on_drop(true);
            let mut proxy = proxy.stderr(Stdio::piped()).spawn()?;
            ready(proxy.stderr.take()).await?;
            self.measure(mode, &proxied).await?;
            proxy.kill().await?;
        }
        Ok(())
    }

    async fn measure(&mut self, name: &str, address: &str) -> anyhow::Result<()> {
        let connections: Vec<_> =
            (0..CONNECTIONS).map(|_| Connection::new(address, None)).collect::<Result<_, _>>()?;
        // Long enough for a new proxy to have read every switch twice.
        self.send(&connections, self.leaves / 12, 12).await?;
        let mut waits = self.send(&connections, self.rate, self.seconds).await?;
        waits.sort_unstable();
        let [median, p99, most] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        println!("{name:8} median {median:.1?}, p99 {p99:.1?}, longest {most:.1?}");
        Ok(())
    }

    async fn send(
        &mut self,
        connections: &[Connection],
        rate: u64,
        seconds: u64,
    ) -> anyhow::Result<Vec<Duration>> {
        let (began, mut writes) = (Instant::now(), Vec::new());
        for index in 0..rate * seconds {
            let due = began + Duration::from_secs(index) / rate as u32;
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            let (connection, request) =
                (connections[index as usize % CONNECTIONS].clone(), self.next_write());
            writes.push(tokio::spawn(async move {
                connection
                    .call(Method::Write, Default::default(), encode(&request))
                    .await
                    .map(|_| due.elapsed())
            }));
        }
        let answers = try_join_all(writes).await?;
        let failures = Vec::from_iter(answers.iter().filter_map(|it| it.as_ref().err()));
        if let Some(first) = failures.first() {
            let (count, reason) = (failures.len(), UpdateStatus::unpack(first, 1));
            println!("{count} writes FAILED at {rate} a second: {first} {reason:?}");
        }
        let waits = Vec::from_iter(answers.into_iter().flatten());
        anyhow::ensure!(!waits.is_empty(), "no write has succeeded");
        Ok(waits)
    }

    fn next_write(&mut self) -> WriteRequest {
        let routes = self.leaves * ROUTES_A_LEAF;
        let (lap, route) = (self.written / routes, self.written % routes);
        self.written += 1;
        let lpm =
            Some(Lpm { value: (10 << 24 | route as u32).to_be_bytes().into(), prefix_len: 32 });
        let params = vec![Param { param_id: 1, value: vec![1 + (lap % 2) as u8] }];
        let entry = TableEntry {
            table_id: 1,
            matches: vec![FieldMatch { field_id: 1, lpm, ..Default::default() }],
            action: Some(Some(Action { action_id: 1, params }).into()),
            ..Default::default()
        };
        let kind = if lap == 0 { UpdateKind::Insert } else { UpdateKind::Modify };
        let update = Update { kind: kind.into(), entity: Some(entry.into()) };
        let (device_id, updates) = (route % self.leaves, vec![encode(&update)]);
        WriteRequest { device_id, election_id: PRIMARY, updates, ..Default::default() }
    }
}

/// Becomes the device's primary, for as long as the stream is kept, and gives it a pipeline.
async fn take_over(connection: &Connection, device_id: u64) -> anyhow::Result<impl Sized + use<>> {
    let arbitration = Some(Arbitration { device_id, election_id: PRIMARY, ..Default::default() });
    let bids = stream::iter([encode(&StreamMessage { arbitration })]).chain(stream::pending());
    let mut stream = connection.open(Method::StreamChannel, Default::default(), bids).await?;
    stream.message().await?;
    let named = |name: &str| Some(Preamble { id: 1, name: name.into(), alias: name.into() });
    let field = |name: &str, bitwidth| vec![FieldInfo { id: 1, name: name.into(), bitwidth }];
    let info = P4Info {
        tables: vec![TableInfo {
            preamble: named("routes"),
            match_fields: field("dst", 32),
            const_default_action_id: 2,
            ..Default::default()
        }],
        actions: vec![ActionInfo { preamble: named("forward"), params: field("port", 9) }],
    };
    let request = SetPipelineRequest {
        device_id,
        election_id: PRIMARY,
        action: PipelineAction::VerifyAndCommit.into(),
        config: Some(PipelineConfig { p4info: encode(&info), ..Default::default() }),
        ..Default::default()
    };
    connection.call(Method::SetPipeline, Default::default(), encode(&request)).await?;
    Ok(stream)
}
