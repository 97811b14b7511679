//! Patterns for names, in intents and in credentials.

/// A `*` matches any text, and nothing else is special. It needs no compiling and no allocation, since
/// a gateway asks it of each change.
pub fn fits_pattern(pattern: &str, text: &str) -> bool {
    let Some((head, pattern)) = pattern.split_once('*') else { return pattern == text };
    let (middle, tail) = pattern.rsplit_once('*').unwrap_or(("", pattern));
    let rest = text.strip_prefix(head).and_then(|rest| rest.strip_suffix(tail));
    rest.and_then(|rest| {
        middle.split('*').try_fold(rest, |rest, piece| Some(rest.split_once(piece)?.1))
    })
    .is_some()
}

#[cfg(test)]
mod tests {
    use super::fits_pattern;

    #[test]
    fn a_star_matches_any_text_and_nothing_else_is_special() {
        for (pattern, text) in [("*", ""), ("tor*", "tor"), ("*a*b*", "xaab"), ("a**b", "ab")] {
            assert!(fits_pattern(pattern, text), "{pattern} {text}");
        }
        for (pattern, text) in [("tor", "tor1"), ("ab*ba", "aba"), ("t?r", "tor"), ("*a*b*", "ba")]
        {
            assert!(!fits_pattern(pattern, text), "{pattern} {text}");
        }
    }
}
