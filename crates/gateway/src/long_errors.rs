//! Keeps a gRPC failure's text within what clients take in a header. It may repeat a user's input, and a client
//! that can't read it would take it for a passing failure, and ask again for ever.

use axum::body::Body;
use axum::response::Response;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use tonic::Status;

/// Percent-encoding can triple it, and stock clients take 8 KiB in all.
const MOST_BYTES: usize = 2 << 10;

pub(crate) fn shorten(mut response: Response<tonic::body::Body>) -> Response {
    shorten_message(response.headers_mut());
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            frame.trailers_mut().into_iter().for_each(shorten_message);
            frame
        }))
    })
}

fn shorten_message(headers: &mut HeaderMap) {
    let Some(status) =
        Status::from_header_map(headers).filter(|it| it.message().len() > MOST_BYTES)
    else {
        return;
    };
    let text = status.message();
    let start = &text[..text.floor_char_boundary(MOST_BYTES / 2)];
    let end = &text[text.ceil_char_boundary(text.len() - MOST_BYTES / 2)..];
    _ = Status::new(status.code(), format!("{start} ... {end}")).add_header(headers);
}
