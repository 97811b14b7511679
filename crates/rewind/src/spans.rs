//! Orders steps whose sources know only a [span](hopcheck_order::Timing::Within) for them.
//!
//! Two steps are in order only if their spans are apart, or by `seq` or `after`. Otherwise each is tried on
//! both sides of the other, like close steps. But a span can be long enough for a fault to have lasted in
//! one order and never to have been in another. So near one, a fault that may have lasted and isn't firm leaves its step unchecked.

use crate::doubts::follows;
use crate::history::Past;
use crate::reach;

/// The times around a step in which others bear on its findings, but for the clocks' error.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extent {
    pub from_us: u64,
    pub to_us: u64,
    /// The step has a span, or one that bears on it has.
    pub has_spans: bool,
}

pub(crate) struct Spans<'a> {
    /// In time order.
    steps: &'a [Past],
    /// Those that have a span.
    spanned: Vec<&'a Past>,
    longest_us: u64,
    near_us: u64,
}

impl<'a> Spans<'a> {
    pub fn among(steps: &'a [Past], near_us: u64) -> Self {
        let spanned = Vec::from_iter(steps.iter().filter(|it| it.stamp.has_span()));
        let lengths_us = spanned.iter().map(|it| it.stamp.span_end_us() - it.stamp.at_us);
        Self { steps, longest_us: lengths_us.max().unwrap_or(0), spanned, near_us }
    }

    /// Steps up to `ahead_us` after it may decide how long its findings stood.
    pub fn extent_of(&self, own: &Past, ahead_us: u64) -> Extent {
        let (at_us, to_us) = (own.stamp.at_us, own.stamp.span_end_us());
        let first_us = self.spanned_near(own, to_us + ahead_us).next().map(|it| it.stamp.at_us);
        Extent {
            from_us: at_us.min(first_us.unwrap_or(at_us)),
            to_us,
            has_spans: first_us.is_some(),
        }
    }

    /// The steps on its headers that a span leaves in no order with it.
    pub fn overlapping(&self, own: &Past) -> Vec<&'a Past> {
        let (at_us, to_us) = (own.stamp.at_us, own.stamp.span_end_us() + self.near_us);
        let mut others = Vec::from_iter(self.spanned_near(own, to_us));
        if own.stamp.has_span() {
            let first = self.steps.partition_point(|it| it.stamp.at_us + self.near_us < at_us);
            let within = self.steps[first..].iter().take_while(|it| it.stamp.at_us <= to_us);
            let is_sharp = |it: &&Past| !it.stamp.has_span();
            others
                .extend(within.filter(is_sharp).filter(|it| reach::overlap(&it.reach, &own.reach)));
        }
        others.retain(|it| overlap(own, it, self.near_us));
        others
    }

    /// The spans on its headers that begin by `to_us`, and don't surely end before it.
    fn spanned_near(&self, own: &Past, to_us: u64) -> impl Iterator<Item = &'a Past> {
        let from_us = own.stamp.at_us.saturating_sub(self.near_us);
        let first = self.spanned.partition_point(|it| it.stamp.at_us + self.longest_us < from_us);
        let begun = self.spanned[first..].iter().take_while(move |it| it.stamp.at_us <= to_us);
        begun.copied().filter(move |it| {
            it.stamp.span_end_us() >= from_us && reach::overlap(&it.reach, &own.reach)
        })
    }
}

/// Whether two steps, of which one has a span, may have come in either order.
pub(crate) fn overlap(a: &Past, b: &Past, near_us: u64) -> bool {
    let may_precede = |earlier: &Past, later: &Past| match [earlier, later]
        .map(|it| it.stamp.is_timed())
    {
        [true, true] => earlier.stamp.at_us <= later.stamp.span_end_us() + near_us,
        // An untimed step comes after every report that had arrived.
        [false, true] => {
            earlier.position < later.position && earlier.stamp.at_us <= later.stamp.span_end_us()
        }
        _ => earlier.stamp.at_us <= later.stamp.at_us,
    };
    (a.stamp.has_span() || b.stamp.has_span())
        && a.position != b.position
        && may_precede(a, b)
        && may_precede(b, a)
        && !follows(&a.step, &b.step)
        && !follows(&b.step, &a.step)
}
