//! Filters in order, in a form that makes an edited copy cheap.
//!
//! Counting one more holder of each of 1,000 filters touches 1,000 cache lines. So a copy shares the
//! list that it came from, and only has an order of its own.

use std::ops::Index;
use std::sync::Arc;

use hopcheck_model::Filter;

#[derive(Debug)]
pub(crate) struct Ranked {
    shared: Arc<[Arc<Filter>]>,
    own: Option<Box<Edits>>,
}

#[derive(Clone, Debug)]
struct Edits {
    added: Vec<Arc<Filter>>,
    /// By rank, a place among the shared filters followed by the added ones.
    places: Vec<u32>,
    count: usize,
}

impl Ranked {
    pub fn len(&self) -> usize {
        self.own.as_ref().map_or(self.shared.len(), |own| own.places.len())
    }

    pub fn iter(&self) -> Iter<'_> {
        Iter { filters: self, ranks: 0..self.len() }
    }

    /// A copy with this filter put in at the rank or, given none, with that rank's taken out.
    pub(super) fn edited(&self, rank: usize, new: Option<&Arc<Filter>>) -> Self {
        let mut own = self.own.clone().unwrap_or_else(|| {
            let places = (0..self.shared.len() as u32).collect();
            Box::new(Edits { added: Vec::new(), places, count: 0 })
        });
        match new {
            Some(filter) => {
                own.places.insert(rank, (self.shared.len() + own.added.len()) as u32);
                own.added.push(filter.clone());
            }
            None => drop(own.places.remove(rank)),
        }
        own.count += 1;
        // That balances copying the added filters each time against copying all of them now.
        let is_due = own.count * own.count > 2 * own.places.len();
        let edited = Self { shared: self.shared.clone(), own: Some(own) };
        if is_due { edited.iter().cloned().collect() } else { edited }
    }
}

impl FromIterator<Arc<Filter>> for Ranked {
    fn from_iter<I: IntoIterator<Item = Arc<Filter>>>(filters: I) -> Self {
        Self { shared: filters.into_iter().collect(), own: None }
    }
}

impl Index<usize> for Ranked {
    type Output = Arc<Filter>;

    #[inline]
    fn index(&self, rank: usize) -> &Arc<Filter> {
        let Some(own) = &self.own else { return &self.shared[rank] };
        let place = own.places[rank] as usize;
        self.shared.get(place).unwrap_or_else(|| &own.added[place - self.shared.len()])
    }
}

#[derive(Clone)]
pub(crate) struct Iter<'a> {
    filters: &'a Ranked,
    ranks: std::ops::Range<usize>,
}

impl<'a> Iterator for Iter<'a> {
    type Item = &'a Arc<Filter>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.ranks.next().map(|rank| &self.filters[rank])
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.ranks.size_hint()
    }
}

impl<'a> IntoIterator for &'a Ranked {
    type Item = &'a Arc<Filter>;
    type IntoIter = Iter<'a>;

    fn into_iter(self) -> Iter<'a> {
        self.iter()
    }
}
