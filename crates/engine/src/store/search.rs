//! A search for lists that are seldom in a cache.

const WAYS: usize = 8;

/// Like [`slice::partition_point`]. It tries several places in each round, so that it waits for
/// memory a third as often.
#[inline]
pub(crate) fn count_while<T>(sorted: &[T], holds: impl Fn(&T) -> bool) -> usize {
    let (mut start, mut len) = (0, sorted.len());
    while len >= WAYS {
        let stride = len / WAYS;
        let passed = (1..WAYS).filter(|way| holds(&sorted[start + way * stride - 1])).count();
        start += passed * stride;
        len = if passed == WAYS - 1 { len - passed * stride } else { stride - 1 };
    }
    start + sorted[start..start + len].iter().filter(|item| holds(item)).count()
}

#[cfg(test)]
mod tests {
    #[test]
    fn finds_every_place_in_lists_of_every_length() {
        let numbers: Vec<usize> = (0..200).collect();
        for len in 0..numbers.len() {
            for place in 0..=len {
                assert_eq!(super::count_while(&numbers[..len], |&it| it < place), place);
            }
        }
    }
}
