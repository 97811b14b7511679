//! What an engine holds, and how it reached its answers.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub routes: u64,
    pub filters: u64,
    pub classes: u64,
    /// Distinct actions, counted for each switch.
    pub actions: u64,
    pub symbolic_nodes: u64,
}

macro_rules! hits {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// How often each way of deciding was taken, since the engine was made.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Hits {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Hits {
            /// Every counter with its name.
            pub fn named(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name),)*]
            }

            pub fn add(&mut self, other: &Hits) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

hits! {
    /// In one chart, no defect lay below a changed switch, on either side.
    charted_steady,
    /// One did, or a tail changed, but none bears on anything upstream after the step.
    charted_harmless,
    /// A chart ruled out some kinds, and left the others to be looked for.
    charted_kinds,
    /// The defects that bore on a step matter only to a few matches.
    charted_within_matches,
    /// A chart left a few denies out of its colours, since only some parallel paths have them.
    charted_odd_denies,
    /// An origin's filters had changed, but alike for all its paths.
    charted_retolled,
    /// A chart gave a switch a toll and a colour for each door.
    charted_by_door,
    /// A prefix fitted a chart although its tail lets the fence through.
    charted_unfenced,
    /// A leaf fitted a chart by paths of its own.
    charted_own_paths,
    /// A step left a longer prefix that doesn't fit its chart.
    chart_misfit,
    /// A prefix with few routes got a chart, for the sake of the leaves inside it.
    chart_for_a_crowd,
    /// Loops and losses were looked for only from the entries upstream of a chart's defects.
    charted_faulty_entries,
    /// Some of those were left out too, since they lead to no changed switch.
    charted_changed_entries,
    /// A step that only took ports down wasn't searched for inconsistencies.
    only_fewer_paths,
    /// A step that only added or dropped parallel ports was searched for loops alone.
    only_parallel_ports,
    /// Such a step's switches lie on none of a chart's cycles.
    charted_off_the_cycles,
    /// A kind that had its witness wasn't sought in a prefix, all of which `expect` covers.
    expected_in_a_prefix,
    /// A switch with no route got the rank and colour of one beside it.
    charted_as_if_mended,
    /// A chart was drawn after loading.
    chart_redrawn,
    /// A class's routes, ports and filters turned out to be what they were.
    unchanged_class,
    /// A trunk had its own route at each rerouted switch, so nothing in it was looked at.
    shadowed_trunk,
    /// A list of filters was learnt from the list that it had been, and its one edit.
    edited_list,
    /// A chart cleared a change of ports for an address that doesn't fit it.
    misfit_steady,
    /// A chart ruled some kinds out for such an address.
    misfit_kinds,
    /// A `deliver` at an address's home was judged only from upstream of the denies inside the fence.
    misfit_opens_the_fence,
    /// The same, with a `deliver` just before the home too.
    misfit_handed_over,
    /// A sketch was made to judge a step.
    sketches,
    /// The exact core was given a class, or one header of it, to judge a step.
    exact_classes,
    /// A class was looked at for one intent.
    intent_classes,
    /// A sketch of one class ruled out every kind.
    sketched_class,
    /// Some of the ports that a route kept already led to all that those that came or went do.
absorbed_ports,
/// A sketch did so only once the filters that miss the class were left out.
 precise_sketch,
/// A family's losses were ignored, since nothing delivers it.
    unwanted_class,
    /// A sketch stood for trunks inside its prefix.
    kin_trunk,
    /// A sketch stood for leaves whose routes it was indifferent to.
    kin_by_open_routes,
    /// A sketch stood for leaves that take over at the same switches.
    kin_by_exits,
    /// A route made no difference, since only its own switch's entries come to it.
kin_at_an_origin,
/// A route made no difference at a switch without U-turns, since it names no port that packets come by.
kin_without_u_turns,
/// A family was sketched with the one switch that delivers its head as an exit.
kin_by_home,
/// A sketch was made for leaves that also share an open route.
kin_by_detours,
/// An audit passed over a class of a suspected group.
audited_as_kin,
/// An audit looked only at the headers of the filters that may be unknown causes.
audited_by_lead,
/// An audit cut a class in two, since the whole took too much symbolic work.
audited_in_halves,
    /// A survey had fewer leads without the lists that were known causes already.
    audited_without_known_lists,
/// The atom of a filter that had gone was freed.
freed_atom,
/// Only filters deliver a class, and an audit took the rest of it as unwanted.
audited_where_filters_deliver,
/// A sketch stood for leaves whose own routes the step changed just as it did the sketch's.
kin_changed_leaf,
/// A suspected group's class was cleared, since no filter that the suspicion rests on names it.
    kin_off_the_leads,
    /// A filter was judged only where it overrides later ones, since the rest of its list does the same.
    redundant_filter,
    /// A suspicion was dropped for a class, since no real header of it meets the formula.
    suspicion_unreal,
    /// A class shared the sketch of another for which every switch has the same route.
routed_alike,
    /// A rough sketch cleared such classes, all but those that a filter steers.
    routed_alike_roughly,
/// Such a sketch stood for a class with a few more routes.
routed_nearly_alike,
/// It left out the filters for one of its classes, which was judged by itself.
routed_alike_but_named,
/// A step only denied what most edge ports deny anyway, and was judged just where that leaks.
denied_inside_the_fence,
/// A leaf fitted no group.
    left_over_leaf,
    /// A leaf was judged by itself, since the step changed one of its own routes.
    changed_leaf,
    /// One header was tried for a suspected kind, and showed it.
    probed_header,
    /// No header was tried before the precise sketch, since the step had tried several in vain.
    unprobed_suspicion,
    /// The exact core looked only at the headers of one filter.
    followed_lead,
    /// A `spread` was cleared one route of a switch at a time.
    intent_spread_by_route,
    /// No path in an intent's range can hit.
    intent_cannot_hit,
    /// The change lay outside an intent's range.
    intent_out_of_range,
    /// An intent was spared a class whose fate moves only on switches that its packets never come to.
    intent_moved_elsewhere,
    /// An audit showed an intent to hold in a class from its own rules and the prefix around it.
    intent_held_as_around,
    /// One sketch showed all intents that a group of classes is delivered as it was.
    intent_family_unmoved,
    /// No changed state was worse off for an intent.
    intent_kept_downstream,
    /// The changed switches' own entries showed that an intent broke.
    intent_broken_nearby,
    /// No changed state gained an end or lost a delivery.
    nothing_gained,
    /// A few entries upstream of the change gave every witness needed.
    nearby_entries,
    /// The entries upstream of the change settled a class.
    upstream_entries,
    /// No state of a changed switch had had a finding that names it, so no other entry was asked.
    new_to_its_switch,
    /// A step was applied in a hurry, and left unjudged.
    left_step,
    /// A class was analysed over the whole network.
    whole_network,
    /// Likewise, less the switches that have nothing to do with it.
    active_switches,
    /// A changed state had a fault of its own, which entries nearby showed at once.
    glaring_fault,
    /// Only loops were sought in a class, and its actions formed no cycle.
    loop_without_a_cycle,
    /// A class took the exact core so much work that it was cut in two.
    judged_in_halves,
    /// A class took so much work for one intent that it was cut in two.
    intent_in_halves,
    /// An address's known veils followed a change of filters.
    veil_followed,
    /// Entries that meet an address's veils were passed over, since they can't come to the change.
    veil_off_the_change,
    /// A step that disturbs no switch got no second pass.
    overlay_undisturbed,
    /// A class with rewrites was judged for a change to its own packets' states.
    overlay_class,
    /// A list that forwards many destinations was cut down to one class.
    part_of_a_table,
    /// A class's only rewrites were marks that decide nothing.
    only_marked,
    /// A walk without sets ruled out every kind for a class with rewrites.
    course_sound,
    /// It ruled out some.
    course_kinds,
    /// It found that two ways pass the same denies.
    course_choice_alike,
    /// It started from stand-ins for all that send the class on.
    course_from_all_senders,
    /// A class that a lookup spreads over many was cut up.
    spread_in_pieces,
    /// A change of filters or ports needed no sketch of the families with rewrites.
    overlay_unsketched,
    /// Of a wide target, only the parts that a changed switch handles were taken to be harmed.
    target_by_switch,
    /// Most of a wide target meets the change only by the rewrites of the changed switches.
    target_by_ingress,
    /// Packets that are rewritten to one class meet no state that differs.
    target_unchanged,
    /// A tunnel's outer header may be rewritten in its turn.
    nested_tunnel,
    /// Among many tunnel ends, only those that a changed switch handles were looked at.
    tunnels_by_switch,
    /// Among many classes with rewrites, only those that a changed switch handles were judged.
    overlay_by_switch,
    /// A class was judged for a change that its packets meet after a rewrite.
    rider_class,
    /// A graph led straight to the ends of a tunnel.
    abridged_tunnel,
    /// No tunnel to an address passes a changed switch.
    tunnel_passes_elsewhere,
    /// The next hops that came or went lead tunnels on to the same doors as another.
    tunnel_rejoins,
    /// The next hops that came or went lead tunnels to the same ends as the others.
    tunnel_kept_by_next_hops,
    /// The changed states lead tunnels to no other ends than they did.
    tunnel_kept_its_ends,
}
