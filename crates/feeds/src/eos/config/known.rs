//! How the lines begin that can't change where a unicast packet is routed, beyond what the dumps of
//! routes and interfaces show. All that is indented beneath such a line is harmless too.

pub(super) const HARMLESS: &[&str] = &[
    // Running the switch, and who may.
    "end, exit, hostname, boot, agent, alias, prompt, terminal, clock, ntp, dns, daemon, schedule",
    "event-handler, event-monitor, event sync, environment, power, poe, redundancy, reload, cvx",
    "aaa, username, role, enable, tacacs-server, radius-server, radius, management, service, system",
    "ip host, ipv6 host, ip domain, ip domain-name, ip domain-list, ip domain-lookup, ip name-server",
    "ip radius, ip tacacs, ip http, ip ftp, ip tftp, ip ssh, ip telnet, control-plane, mcs, vmtracer",
    "ip tcp, cli, email, license, privilege",
    // Watching it.
    "logging, snmp-server, sflow, flow tracking, queue-monitor, load-interval, monitor, trace, track",
    "tracking, cfm, match-list, application traffic recognition",
    // The link layer and bridging.
    "transceiver, errdisable, lldp, lacp, port-channel, spanning-tree, mlag, link tracking, ptp",
    "sync-e, switchport, vlan internal, mac address-table, mac security, dot1x, l2-protocol, mvrp",
    "interface defaults, ip virtual-router, ipv6 virtual-router, ip dhcp, ipv6 dhcp, dhcp, storm-control",
    "arp aging, arp proxy, arp persistent, arp cache, ipv6 nd, ipv6 neighbor persistent, router l2-vpn",
    // Queues, hashing, and how the chip's memory is split.
    "qos, priority-flow-control, dcbx, load-balance, ip load-sharing, ipv6 load-sharing, platform",
    "hardware, ip hardware fib, ipv6 hardware fib, kernel software forwarding",
    // These make routes, which the dump has.
    "ip routing, ipv6 unicast-routing, ip route, ipv6 route, vrf instance, vrf definition, rib",
    "router bgp, router ospf, router ospfv3, ipv6 router ospf, router isis, router rip, router bfd",
    "router general, router kernel, router traffic-engineering, bfd, ip ospf, maintenance, group",
    "route-map, peer-filter, ip prefix-list, ipv6 prefix-list, dynamic prefix-list, ip as-path",
    "ip community-list, ip extcommunity-list, ip large-community-list, nexthop-group, mpls",
    // Multicast, packets with options, and the switch's own packets.
    "router multicast, router pim, router igmp, router msdp, ip igmp, ip pim, ip multicast-routing",
    "ip mroute, ip mfib, ip msdp, mld, ip icmp, ipv6 icmp, ip software forwarding",
    "ip address virtual source-nat, ipv6 address virtual source-nat, stun",
    // These act only where another line applies them.
    "ip access-list, ipv6 access-list, mac access-list, class-map, policy-map, traffic-policies",
    "ip nat pool, ip nat profile, ip nat translation, ip nat synchronization, ip nat kernel",
    "ip security, ip source binding, address locking, ip locking, interface profile",
];

pub(super) const HARMLESS_ON_INTERFACE: &[&str] = &[
    // What `show interfaces` has.
    "description, comment, exit, shutdown, ip address, ipv6 address, ipv6 enable, autostate, vrf",
    "channel-group, mac-address, mac address, switchport, encapsulation dot1q, profile",
    // The link layer and bridging.
    "mtu, l2, speed, error-correction, flowcontrol, transceiver, phy, poe, link-debounce, link tracking",
    "lacp, port-channel, mlag, evpn ethernet-segment, lldp, spanning-tree, loop-protection, mvrp",
    "storm-control, dot1x, mac security, mac timestamp, ptp, sync-e, l2-protocol, vmtracer, cfm",
    "arp, ip proxy-arp, ip local-proxy-arp, ipv6 nd, ip attached-host, ipv6 attached-host",
    "ip attached-routes, ipv6 attached-routes, ip virtual-router, ipv6 virtual-router, vrrp",
    "duplex, ip mtu, ipv6 mtu, tcp mss, ip redirects, ip unreachables",
    // Queues and counters.
    "qos, tx-queue, uc-tx-queue, mc-tx-queue, shape, priority-flow-control, dcbx, bandwidth",
    "service-profile, service-policy type qos, service-policy input, service-policy output",
    "logging, snmp, sflow, flow tracker, load-interval, queue-monitor, monitor, hardware counter",
    // These make routes.
    "ip ospf, ipv6 ospf, ospfv3, isis, ip rip, rip, bfd, bgp, mpls, node-segment, traffic-engineering",
    // Multicast, broadcast, and the switch's own packets.
    "pim, ip pim, ip igmp, mld, multicast, ip multicast, ip directed-broadcast, ip helper-address",
    "ip dhcp, ipv6 dhcp, dhcp, ntp, cpu traffic-policy",
    // The tunnel's own settings are in `show interfaces`, and the rest is bridging.
    "vxlan source-interface, vxlan udp-port, vxlan vlan, vxlan vrf, vxlan flood, vxlan learn-restrict",
    "vxlan virtual-router, vxlan mlag, vxlan multicast, vxlan multicast-group, vxlan encapsulation",
    "vxlan controller-client, vxlan qos, vxlan bridging, vxlan decapsulation filter disabled",
];

/// These begin like harmless ones, but change which frames a routed port gets.
pub(super) const ACTING_ON_INTERFACE: &[&str] = &[
    "vrf selection, switchport vlan translation, switchport vlan mapping, switchport pvlan",
    "switchport mode tap, switchport mode tool, switchport mode tap-tool, switchport mode dot1q-tunnel",
];

pub(super) const HARMLESS_IN_VLAN: &[&str] = &["name, state, trunk group, mac address, exit"];

/// Features that are off by default, so that `no` or `default` before them is harmless.
pub(super) const OFF_BY_DEFAULT: &[&str] = &[
    "ip access-group, ipv6 access-group, mac access-group, ip verify, ipv6 verify, service-policy",
    "traffic-policy, ip nat, ip arp inspection, encapsulation, pvlan, private-vlan, flow-spec, banner",
    "directflow, openflow, tap aggregation, traffic-loopback, unidirectional",
];
