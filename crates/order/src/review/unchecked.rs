//! How a crowd of unchecked steps is told of in few lines, so that findings don't queue behind them.

use hopcheck_model::Position;

/// So many get a line to themselves.
const MOST_NAMED: usize = 100;
/// One line has at most so many runs of the others' positions.
const MOST_RUNS: usize = 4096;

/// For each line, the index of the step that it names, and the runs of those that it counts.
pub fn unchecked_lines(steps: &[Position]) -> Vec<(usize, Vec<[Position; 2]>)> {
    let (mut lines, mut index) = (Vec::new(), 0);
    while index < steps.len() {
        let most_runs = if index + 1 < MOST_NAMED { 0 } else { MOST_RUNS };
        let runs = steps[index + 1..].chunk_by(|a, b| a.next() == *b).take(most_runs);
        lines.push((index, runs.clone().map(|it| [it[0], it[it.len() - 1]]).collect()));
        index += 1 + runs.map(<[_]>::len).sum::<usize>();
    }
    lines
}
