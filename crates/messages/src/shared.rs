//! The lines of an atomic step share one verdict, whose witnesses may take megabytes. A message has
//! it once, however many lines it answers.

use std::sync::Arc;

use hopcheck_model::Violation;
use serde::{Deserialize, Deserializer, Serializer, de};

use crate::{Answer, Ticket};

/// About how many bytes of JSON these witnesses take.
pub fn bulk<'a>(witnesses: impl IntoIterator<Item = &'a Violation>) -> usize {
    let hops = |it: &Violation| it.paths.iter().map(|path| path.hops.len()).sum::<usize>();
    witnesses.into_iter().map(|it| 200 + 100 * hops(it)).sum()
}

impl Answer {
    /// Whether it costs nothing in a message, right after `last`.
    pub fn shares_with(&self, last: &Answer) -> bool {
        matches!((self, last), (Answer::Judged(a), Answer::Judged(b)) if Arc::ptr_eq(a, b))
    }
}

pub(crate) fn serialize<S: Serializer>(all: &[(Ticket, Answer)], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(all.iter().enumerate().map(|(index, (ticket, answer))| {
        (ticket, Some(answer).filter(|it| index == 0 || !it.shares_with(&all[index - 1].1)))
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<(Ticket, Answer)>, D::Error> {
    let sent = Vec::<(Ticket, Option<Answer>)>::deserialize(from)?;
    let mut all = Vec::<(Ticket, Answer)>::with_capacity(sent.len());
    for (ticket, answer) in sent {
        let answer = answer.or_else(|| Some(all.last()?.1.clone()));
        all.push((ticket, answer.ok_or_else(|| de::Error::custom("the first answer is a copy"))?));
    }
    Ok(all)
}

/// Only a step's first line is sent with the judgement.
pub(crate) mod watched {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::Watched;

    pub fn serialize<S: Serializer>(all: &[Watched], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(all.iter().enumerate().map(|(index, line)| {
            let is_first = index == 0 || all[index - 1].position != line.position;
            Watched { judgement: line.judgement.clone().filter(|_| is_first), ..line.clone() }
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Watched>, D::Error> {
        let mut all = Vec::<Watched>::deserialize(from)?;
        for step in all.chunk_by_mut(|a, b| a.position == b.position) {
            let (first, rest) = step.split_first_mut().expect("no chunk is empty");
            rest.iter_mut().for_each(|line| line.judgement.clone_from(&first.judgement));
        }
        Ok(all)
    }
}
