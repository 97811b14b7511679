//! The connected parts of a graph.

/// Each part is named by its lowest vertex.
pub struct Parts(Vec<usize>);

impl Parts {
    /// The vertices are `0..count`.
    pub fn of(count: usize, edges: impl IntoIterator<Item = [usize; 2]>) -> Self {
        let mut lower = Vec::from_iter(0..count);
        for ends in edges {
            let [a, b] = ends.map(|mut at| {
                while lower[at] != at {
                    lower[at] = lower[lower[at]];
                    at = lower[at];
                }
                at
            });
            lower[a.max(b)] = a.min(b);
        }
        (0..count).for_each(|it| lower[it] = lower[lower[it]]);
        Self(lower)
    }

    pub fn part(&self, vertex: usize) -> usize {
        self.0[vertex]
    }

    /// Each part's vertices. The parts and their vertices are in order.
    pub fn members(&self) -> Vec<Vec<usize>> {
        let mut all = vec![Vec::new(); self.0.len()];
        self.0.iter().enumerate().for_each(|(vertex, &part)| all[part].push(vertex));
        all.retain(|it| !it.is_empty());
        all
    }
}
