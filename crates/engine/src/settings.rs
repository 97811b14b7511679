//! Sizes and limits. Only `step_work`, the `_limit`s and `visits_in_doubt` can alter an answer, and only by a doubt.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// All the work allowed for one step in a small shard, past which the answer is `too_complex`.
    pub step_work: u64,
    /// Likewise, the size of one graph, in arcs. It bounds the memory.
    pub graph_limit: usize,
    /// Likewise, the steps of symbolic work for one class.
    pub work_limit: u64,
    /// Likewise, the arcs of one graph for packets that have more than one outer header.
    pub nesting_limit: u64,
    /// What one sketch may spend. Realistic ones take a few hundred steps.
    pub sketch_steps: u64,
    /// Longer paths are left to the exact core, which doesn't recurse.
    pub sketch_hops: u32,
    /// Past this many steps, an audit cuts the class in two if that leaves each half fewer filters.
    pub steps_before_halving: u64,
    /// A prefix that more switches than this have is stored packed, and is walked on its own.
    pub most_leaf_rules: usize,
    /// Prefixes in a block, from 2 to 64.
    pub block_slots: usize,
    /// Caches are emptied between steps once they hold about this many items.
    pub cache_items: usize,
    /// The fewest classes, or entries, for which it pays to reason about them together.
    pub fewest_together: usize,
    /// How many switches the sketches of a quick step may visit, which takes about a millisecond.
    pub quick_visits: usize,
    /// Beside unmodelled rules, the search for a finding that is surely new gives up after this many
    /// classes with doubtful ones, times the switches.
    pub visits_in_doubt: usize,
    /// With `false`, every class that a step may touch is analysed over the whole network.
    pub shortcuts: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            step_work: 500_000_000,
            graph_limit: 16_000_000,
            work_limit: 4_000_000,
            nesting_limit: 2_000_000,
            sketch_steps: 100_000,
            sketch_hops: 400,
            steps_before_halving: 200_000,
            most_leaf_rules: 64,
            block_slots: 64,
            cache_items: 500_000,
            fewest_together: 8,
            quick_visits: 16_000,
            visits_in_doubt: 1_000_000,
            shortcuts: true,
        }
    }
}

impl Settings {
    /// Thresholds so low that a network of a few switches and prefixes takes every path.
    pub fn tiny() -> Self {
        Self {
            steps_before_halving: 40,
            most_leaf_rules: 3,
            block_slots: 4,
            cache_items: 200,
            fewest_together: 1,
            quick_visits: 120,
            ..Self::default()
        }
    }
}
