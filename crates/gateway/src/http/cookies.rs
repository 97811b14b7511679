//! The cookies in which a browser keeps its token, and its sign-in while that is under way.
//!
//! Scripts can't read them, and `__Host-` keeps other hosts of the domain from setting them.

use axum::http::{HeaderMap, HeaderName, header};

/// A browser keeps 4,096 bytes of a cookie, and a token with many groups has more.
const PIECE_BYTES: usize = 3800;
const MOST_PIECES: usize = 3;

pub(super) type SetCookie = (HeaderName, String);

pub(super) fn get<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    let all = headers.get_all(header::COOKIE).into_iter().filter_map(|it| it.to_str().ok());
    let mut all = all.flat_map(|it| it.split(';')).map(str::trim);
    all.find_map(|it| it.strip_prefix("__Host-hopcheck-")?.strip_prefix(name)?.strip_prefix('='))
}

/// An empty value deletes it. `Lax` lets a link in an alert, or the issuer's redirect, carry it.
pub(super) fn set(name: &str, value: &str, life_s: u64) -> SetCookie {
    let life_s = if value.is_empty() { 0 } else { life_s };
    let terms = "Path=/; Secure; HttpOnly; SameSite=Lax";
    (header::SET_COOKIE, format!("__Host-hopcheck-{name}={value}; Max-Age={life_s}; {terms}"))
}

pub(crate) fn token(headers: &HeaderMap) -> Option<String> {
    let pieces = (0..MOST_PIECES).map_while(|index| get(headers, &format!("token{index}")));
    Some(String::from_iter(pieces)).filter(|it| !it.is_empty())
}

/// `None` if it is too long.
pub(super) fn set_token(token: &str, life_s: u64) -> Option<Vec<SetCookie>> {
    let edge = |index: usize| token.len().min(index * PIECE_BYTES);
    let piece = |it| Some(set(&format!("token{it}"), token.get(edge(it)..edge(it + 1))?, life_s));
    (edge(MOST_PIECES) == token.len()).then(|| (0..MOST_PIECES).map(piece).collect())?
}
