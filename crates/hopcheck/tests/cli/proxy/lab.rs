//! The harness's fabric as simulated switches, behind a proxy.

use std::net::TcpListener;
use std::process::Stdio;
use std::sync::Arc;

use hopcheck_model::{Action, Family, Header, Network, Tables, VrfId, json};
use hopcheck_proxy::gnmi::Notification;
use hopcheck_proxy::grpc::{Connection, Method, encode};
use hopcheck_proxy::p4::{
    Atomicity, Entity, PipelineAction, TableEntry, Uint128, Update, UpdateKind, UpdateStatus,
};
use hopcheck_proxy::simulated::{OnChange, Switches};
use hopcheck_proxy::{TlsFiles, p4};
use nix::sys::signal::Signal;
use prost::bytes::Bytes;
use tokio::runtime::Runtime;
use tonic::metadata::MetadataMap;
use tonic::{Code, Status, Streaming};

use super::sai;
use crate::harness::{Background, Cluster, NETWORK, eventually, free_ports, hopcheck};

/// Each one's index is its `device_id`.
pub const SWITCHES: [&str; 4] = ["tor1", "tor2", "spine1", "spine2"];

pub struct Lab {
    pub proxy: Option<Background>,
    pub cluster: Cluster,
    pub switches: Arc<Switches>,
    /// Dropping it cuts the switches' power.
    pub power: Option<Runtime>,
    pub runtime: Runtime,
    pub has_gnmi: bool,
    /// Each switch's own, in the proxy's file.
    pub own_settings: &'static str,
    /// This one alone has a mode of its own.
    pub enforced: Option<&'static str>,
    pub p4info: p4::P4Info,
    pub unproxied: Option<&'static str>,
    /// The next proxy's.
    pub output: Option<Stdio>,
    /// The switches', from when they are next powered on.
    pub tls: Option<TlsFiles>,
    ports: (u16, TcpListener),
}

pub struct Controller {
    pub connection: Connection,
    p4info: Bytes,
    election_id: Option<Uint128>,
    pub metadata: MetadataMap,
    pub atomicity: Atomicity,
    runtime: tokio::runtime::Handle,
    _streams: Vec<Streaming<Bytes>>,
}

pub fn network() -> Arc<Network> {
    json::parse_network(NETWORK.as_bytes()).unwrap().into()
}

pub fn ports_of(device: u64) -> &'static [&'static str] {
    if device < 2 { &["up1", "up2", "h"] } else { &["t1", "t2"] }
}

impl Lab {
    pub fn new(on_change: OnChange) -> Self {
        let mut lab = Self {
            proxy: None,
            cluster: Cluster::fabric(&[]),
            switches: Switches::new(0, on_change),
            power: None,
            runtime: Runtime::new().unwrap(),
            has_gnmi: false,
            own_settings: "",
            output: None,
            unproxied: None,
            enforced: None,
            p4info: sai::p4info(),
            tls: None,
            ports: free_ports(),
        };
        lab.power_on();
        lab
    }

    /// With a healthy fabric, which the controller has written through the proxy.
    pub fn programmed(settings: &str, on_change: OnChange) -> (Self, Controller) {
        let mut lab = Self::new(on_change);
        let controller = lab.program(settings);
        (lab, controller)
    }

    pub fn program(&mut self, settings: &str) -> Controller {
        self.start_proxy(settings);
        let controller = self.controller(10);
        (0..4).for_each(|device| {
            self.agrees_on(device, "no pipeline", |it| *it == Tables::default())
        });
        for device in 0..4 {
            controller.set_pipeline(device).unwrap();
            let ports = ports_of(device);
            let rest =
                [sai::uplinks(&ports[..2]), sai::acl("acl_pre_ingress_table", 1, None, "set_vrf")];
            controller.insert(device, ports.iter().flat_map(|it| sai::port(it)).chain(rest));
        }
        for (rack, down, dst) in [(0, "t1", "10.1.1.0/24"), (1, "t2", "10.1.2.0/24")] {
            for (device, via) in [(rack, "h"), (2, down), (3, down), (1 - rack, "uplinks")] {
                controller.insert(device, [sai::route(dst, via)]);
            }
        }
        self.agrees();
        controller
    }

    /// With these interfaces up, as gNMI tells.
    pub fn with_gnmi(up: &[&str]) -> Self {
        let lab = Self { has_gnmi: true, ..Self::new(Box::new(|_, _| {})) };
        up.iter().for_each(|it| lab.switches.publish(Notification::of_port(it, true)));
        lab
    }

    pub fn power_on(&mut self) {
        let listener = eventually("the port is free", || {
            TcpListener::bind(("127.0.0.1", self.ports.0 + 1)).ok()
        });
        let (power, switches) = (self.power.insert(Runtime::new().unwrap()), self.switches.clone());
        let _entered = power.enter();
        power.spawn(switches.serve(listener, self.tls.as_ref()).unwrap());
    }

    /// Kills any that runs.
    pub fn start_proxy(&mut self, settings: &str) {
        let mut file =
            format!("listen = '127.0.0.1:{}'\nvrfs.main = 'default'\n{settings}\n", self.ports.0);
        for (device, name) in SWITCHES.iter().enumerate().filter(|it| Some(*it.1) != self.unproxied)
        {
            let port = self.ports.0 + 1;
            file += &format!(
                "[[switches]]\nname = '{name}'\ndevice_id = {device}\naddress = '127.0.0.1:{port}'\n"
            );
            file += &format!("{}\n", self.own_settings);
            if self.enforced == Some(name) {
                file += "mode = 'enforce'\n";
            }
            if self.has_gnmi {
                file += &format!("gnmi = '127.0.0.1:{port}'\n");
            }
        }
        let path = self.cluster.dir.path().join("proxy.toml");
        std::fs::write(&path, file).unwrap();
        self.proxy = None;
        let mut command = hopcheck();
        command
            .args(["proxy", "--server", &self.cluster.server])
            .arg(path)
            .stdout(self.output.take().unwrap_or_else(Stdio::null))
            .stderr(Stdio::null());
        self.proxy = Some(Background::start(&mut command));
    }

    pub fn controller(&self, low: u64) -> Controller {
        let _entered = self.runtime.enter();
        let connection = Connection::new(&format!("127.0.0.1:{}", self.ports.0), None).unwrap();
        let election_id = Some(Uint128 { high: 0, low });
        let arbitrate = async |device_id| {
            let arbitration =
                Some(p4::Arbitration { device_id, election_id, ..Default::default() });
            let bid = futures::stream::iter([encode(&p4::StreamMessage { arbitration })]);
            let requests = futures::StreamExt::chain(bid, futures::stream::pending());
            let mut stream =
                connection.open(Method::StreamChannel, MetadataMap::new(), requests).await.ok()?;
            stream.message().await.ok()?.map(|_| stream)
        };
        let stream =
            |device| eventually("the switch answers", || self.runtime.block_on(arbitrate(device)));
        let proxied = (0..4).filter(|&it| Some(SWITCHES[it as usize]) != self.unproxied);
        Controller {
            _streams: proxied.map(stream).collect(),
            connection,
            p4info: encode(&self.p4info),
            election_id,
            metadata: MetadataMap::new(),
            atomicity: Atomicity::ContinueOnError,
            runtime: self.runtime.handle().clone(),
        }
    }

    pub fn pause_gateways(&self) {
        ["gateway1", "gateway2"].iter().for_each(|it| self.cluster.signal(it, Signal::SIGSTOP));
    }

    pub fn blind_spots(&self) -> Vec<String> {
        let spots = eventually("there is a status", || {
            self.cluster.status()["blind_spots"].as_array().cloned()
        });
        spots.iter().map(|it| it["switch"].as_str().unwrap().into()).collect()
    }

    pub fn await_trust(&self) {
        eventually("no switch is blind", || self.blind_spots().is_empty().then_some(()));
    }

    pub fn agrees_on(&self, device: u64, what: &str, holds: impl Fn(&Tables) -> bool) {
        let (name, network) = (SWITCHES[device as usize], network());
        eventually(&format!("the record of {name} has {what}"), || {
            let shown = self.cluster.run("show", &[name], "").stdout;
            let ops = shown
                .lines()
                .flat_map(|it| json::parse_base_line(&network, it.as_bytes()).unwrap().ops);
            holds(&Tables::from_iter(&Vec::from_iter(ops))).then_some(())
        });
    }

    /// Waits until the latest cut does with every packet what the switches do.
    pub fn agrees(&self) {
        for device in 0..4 {
            self.agrees_on(device, "its tables", |recorded| {
                let real = Tables::from_iter(&sai::meaning(&self.switches.entries(device)));
                let spelled_out = |action: &Action| match action {
                    Action::Group(id) => Action::Ports(recorded.groups[id].clone()),
                    other => other.clone(),
                };
                let filtered = |tables: &Tables, dport: u8| {
                    let header =
                        Header { dport: dport.into(), ..Header::to(VrfId(0), Family::V4, 0) };
                    let matching = tables.filters.values().filter(|it| it.matching.holds(&header));
                    matching
                        .max_by_key(|it| it.priority)
                        .map_or(Action::Permit, |it| it.action.clone())
                };
                recorded.unmodelled.is_empty()
                    && recorded
                        .routes
                        .iter()
                        .map(|(&key, it)| (key, spelled_out(it)))
                        .eq(real.routes.clone())
                    && sai::SERVICES
                        .into_iter()
                        .chain([0])
                        .all(|it| filtered(recorded, it) == filtered(&real, it))
            });
        }
    }
}

impl Controller {
    pub fn set_pipeline(&self, device_id: u64) -> Result<Bytes, Status> {
        self.send_pipeline(device_id, PipelineAction::VerifyAndCommit)
    }

    pub fn send_pipeline(&self, device_id: u64, action: PipelineAction) -> Result<Bytes, Status> {
        let request = p4::SetPipelineRequest {
            device_id,
            election_id: self.election_id,
            action: action.into(),
            config: Some(p4::PipelineConfig { p4info: self.p4info.clone(), ..Default::default() }),
            ..Default::default()
        };
        self.runtime.block_on(self.connection.call(
            Method::SetPipeline,
            self.metadata.clone(),
            encode(&request),
        ))
    }

    /// A status for each update, unless the call fails as a whole.
    pub fn write(
        &self,
        device_id: u64,
        updates: &[(UpdateKind, TableEntry)],
    ) -> Result<Vec<UpdateStatus>, Code> {
        let updates = Vec::from_iter(updates.iter().map(|(kind, it)| (*kind, it.clone().into())));
        self.write_entities(device_id, &updates)
    }

    pub fn write_entities(
        &self,
        device_id: u64,
        updates: &[(UpdateKind, Entity)],
    ) -> Result<Vec<UpdateStatus>, Code> {
        let update = |(kind, entity): &(UpdateKind, Entity)| {
            encode(&Update { kind: *kind as i32, entity: Some(entity.clone()) })
        };
        let request = p4::WriteRequest {
            device_id,
            election_id: self.election_id,
            updates: updates.iter().map(update).collect(),
            atomicity: self.atomicity.into(),
            ..Default::default()
        };
        match self.runtime.block_on(self.connection.call(
            Method::Write,
            self.metadata.clone(),
            encode(&request),
        )) {
            Ok(_) => Ok(vec![UpdateStatus::default(); updates.len()]),
            Err(failure) => UpdateStatus::unpack(&failure, updates.len()).ok_or(failure.code()),
        }
    }

    pub fn codes(&self, device: u64, updates: &[(UpdateKind, TableEntry)]) -> Vec<Code> {
        self.write(device, updates).unwrap().iter().map(|it| it.canonical_code.into()).collect()
    }

    pub fn insert(&self, device: u64, entries: impl IntoIterator<Item = TableEntry>) {
        let updates = Vec::from_iter(entries.into_iter().map(|it| (UpdateKind::Insert, it)));
        let statuses = self.write(device, &updates).unwrap();
        assert!(statuses.iter().all(UpdateStatus::is_ok), "{statuses:?}");
    }
}
