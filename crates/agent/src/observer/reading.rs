//! Reads the whole router, and tells the outcome among the events that came meanwhile.
//!
//! A reading takes tens of milliseconds, and shows only how things are at its end. So the routes and
//! ports that those events name start from what was known of them, and go through each event.

use std::collections::{BTreeMap, HashSet};
use std::sync::mpsc::Receiver;
use std::time::Instant;

use hopcheck_model::Prefix;

use super::{Event, Observer, Source};
use crate::inputs::{Input, Timed};
use crate::router::{Route, Router};

type Batch = Vec<(Instant, Event)>;

impl Observer {
    /// `batch` has the events that haven't been applied. Says whether another reading is needed.
    pub(super) fn read(
        &mut self,
        mut batch: Batch,
        inputs: &Receiver<Timed>,
    ) -> anyhow::Result<bool> {
        let began = Instant::now();
        let (fresh, is_whole) = Router::read(self.source == Source::Kernel, &self.polled)?;
        let mut is_overtaken = false;
        for (at, input) in inputs.try_iter().collect::<Vec<_>>() {
            // However early it came, this reading had the dumps that it replaces.
            is_overtaken |= matches!(input, Input::Polled(_));
            batch.push((at, self.event_of(input)?));
        }
        let ended = batch.last().map_or(began, |it| it.0.max(began));
        // The reading takes effect with the first event that called for it.
        let unclear = self.unclear.take();
        let first = batch.iter().position(|it| it.1.reconfigures() || unclear.is_some());
        let mut later = batch.split_off(first.unwrap_or(batch.len()));
        batch.into_iter().try_for_each(|event| self.apply(event))?;
        let at = unclear.or(later.first().map(|it| it.0)).unwrap_or(ended);

        is_overtaken |= later.iter().any(|(at, event)| *at > began && event.reconfigures());
        let has_gap = self.hide_a_state(&later, began);
        let read = self.start_from(fresh, &later);
        if let Some(place) =
            later.iter().position(|it| matches!(it.1, Event::Other(Input::Begin(..))))
        {
            self.apply(later.remove(place))?;
        }
        if has_gap {
            self.tell_of_a_gap(at, "the kernel dropped messages, or a setting changed twice");
        }
        self.tell_everything(at)?;
        later.into_iter().try_for_each(|event| self.apply(event))?;
        if let Some(at) = self.unclear {
            self.tell_of_a_gap(at, "one of several routes with the same metric changed");
        }

        // The reading has the last word on all that had stopped changing when it began.
        let mut has_news = !is_overtaken && !std::mem::take(&mut self.router.held_down).is_empty();
        self.is_unsure = !is_whole;
        for (dst, (last, routes)) in read {
            if self.router.routes.get(&dst).map_or(&[][..], Vec::as_slice) == routes {
                continue;
            } else if last < began {
                self.router.replace(dst, routes);
                has_news = true;
            } else {
                self.is_unsure = true;
            }
        }
        if has_news {
            self.tell_everything(ended)?;
        }
        Ok(is_overtaken || self.unclear.is_some())
    }

    /// Whether a state came and went that neither the messages nor a reading can show.
    fn hide_a_state(&mut self, events: &Batch, began: Instant) -> bool {
        let mut seen: HashSet<Vec<u8>> = std::mem::take(&mut self.unread).into_iter().collect();
        let unread = events.iter().filter(|it| it.0 > began);
        self.unread = unread.flat_map(|it| it.1.settings()).collect();
        events.iter().any(|(_, event)| {
            matches!(event, Event::Other(Input::Lost))
                || event.settings().into_iter().any(|setting| !seen.insert(setting))
        })
    }

    /// Takes on a reading, less what the events name. Returns what it had for their prefixes, each
    /// with the time of its last event.
    fn start_from(
        &mut self,
        mut fresh: Router,
        events: &Batch,
    ) -> BTreeMap<Prefix, (Instant, Vec<Route>)> {
        let kernel = || events.iter().filter_map(|(at, event)| Some((*at, event.of_kernel()?)));
        let mut read = BTreeMap::new();
        for (at, event) in kernel().flat_map(|(at, it)| it.routes.iter().map(move |it| (at, it))) {
            let entry = read.entry(event.dst).or_insert_with(|| {
                let routes = fresh.replace(event.dst, self.router.replace(event.dst, Vec::new()));
                if event.was_absent {
                    fresh.forget_rivals(event);
                }
                (at, routes)
            });
            entry.0 = at;
        }
        if self.source != Source::Kernel {
            fresh.routes = std::mem::take(&mut self.router.routes);
        }
        let links = kernel().flat_map(|(_, it)| &it.links).map(|&(index, _)| index);
        let was_down =
            |&index: &u32| self.router.port(index).is_some_and(|it| self.tables.down.contains(it));
        fresh.held_down = links.filter(was_down).collect();
        // A port goes down in one change with the routes that it takes along.
        let first = events.first().and_then(|it| it.1.of_kernel());
        first
            .iter()
            .flat_map(|it| &it.links)
            .for_each(|&(index, is_up)| _ = fresh.hold(index, is_up));
        self.router = fresh;
        read
    }
}
