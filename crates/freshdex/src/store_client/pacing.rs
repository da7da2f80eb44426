//! Spreads an upload or a download evenly over time.
//!
//! TCP sends a chunk of 8 MiB as fast as it can, and the link's queue then delays every vote and query behind it.
//! See `journal/pacing.md`.

use std::time::Duration;

use bytes::Bytes;
use freshdex_wal::store::PacingRate;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use tokio::time::{Instant, sleep_until};

const BURST_BYTES: usize = 128 << 10;

/// A transfer that was delayed catches up by at most this much.
const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(10);

fn pace_stream(
    parts: impl Stream<Item = Result<Bytes, HttpError>>,
    rate: PacingRate,
) -> impl Stream<Item = Result<Bytes, HttpError>> {
    let split_part = |mut part: Bytes| {
        let take_burst =
            move || (!part.is_empty()).then(|| Ok(part.split_to(part.len().min(BURST_BYTES))));
        stream::iter(std::iter::from_fn(take_burst))
    };
    let mut next_time = Instant::now();
    parts
        .map_ok(split_part)
        .try_flatten()
        .and_then(move |burst| {
            let now = Instant::now();
            let due_time = next_time.max(now - MAX_CATCH_UP_TIME);
            next_time =
                due_time + Duration::from_secs_f64(burst.len() as f64 / rate.bytes_per_second);
            async move {
                if due_time > now {
                    sleep_until(due_time).await;
                }
                Ok(burst)
            }
        })
}

/// Reads the body at `rate`, which TCP's flow control passes on to the store.
pub(super) fn pace_download(response: HttpResponse, rate: PacingRate) -> HttpResponse {
    response.map(|body| {
        let frames = pace_stream(body.into_data_stream(), rate).map_ok(Frame::data);
        HttpResponseBody::new(StreamBody::new(frames))
    })
}

/// A client for uploads, because that of `object_store` takes only whole bodies.
#[derive(Debug)]
pub(super) struct PacedUploader(pub reqwest::Client);

impl PacedUploader {
    pub(super) async fn send_request(
        &self,
        request: HttpRequest,
        rate: PacingRate,
    ) -> Result<HttpResponse, HttpError> {
        let convert_error =
            |error: reqwest::Error| HttpError::new(HttpErrorKind::Unknown, error.without_url());
        let (mut head, body) = request.into_parts();
        head.headers
            .insert(http::header::CONTENT_LENGTH, body.content_length().into());
        let body = reqwest::Body::wrap_stream(pace_stream(body.into_data_stream(), rate).boxed());
        let request = http::Request::from_parts(head, body)
            .try_into()
            .map_err(convert_error)?;
        let response = http::Response::from(self.0.execute(request).await.map_err(convert_error)?);
        Ok(response.map(|body: reqwest::Body| HttpResponseBody::new(body.map_err(convert_error))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn body_keeps_its_content_and_is_spread_evenly_also_after_a_stall() {
        let content: Bytes = (0..BURST_BYTES * 4 + 5)
            .map(|index| (index % 251) as u8)
            .collect();
        let rate = PacingRate {
            bytes_per_second: BURST_BYTES as f64 * 8.0,
        };
        let mut bursts = pace_stream(stream::iter([Ok(content.clone())]), rate).boxed();
        let start_time = Instant::now();
        let mut received = Vec::new();
        let mut times_ms = Vec::new();
        while let Some(burst) = bursts.try_next().await.unwrap() {
            received.extend(burst);
            times_ms.push(start_time.elapsed().as_millis());
            if times_ms.len() == 2 {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
        assert_eq!(received, content);
        assert_eq!(times_ms, [0, 125, 1125, 1240, 1365]);
    }
}
