//! The web console's files, which are built into the program.

use axum::http::{StatusCode, Uri, header};
use axum::response::IntoResponse;

use super::{Answer, Problem};

#[derive(rust_embed::Embed)]
#[folder = "console"]
struct Files;

fn at(path: &str) -> Option<rust_embed::EmbeddedFile> {
    let name = Some(path.trim_start_matches('/')).filter(|name| !name.is_empty());
    Files::get(name.unwrap_or("index.html"))
}

pub(super) fn has(path: &str) -> bool {
    at(path).is_some()
}

pub(super) async fn file(uri: Uri) -> Answer {
    let missing = || Problem(StatusCode::NOT_FOUND, "no such path; see /openapi.json".into());
    let file = at(uri.path()).ok_or_else(missing)?;
    Ok(([(header::CONTENT_TYPE, file.metadata.mimetype().to_owned())], file.data).into_response())
}
