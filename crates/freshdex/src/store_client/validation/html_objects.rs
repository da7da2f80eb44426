//! Tells an object with the `Content-Type` of an HTML page from the page of a proxy.
//!
//! Some stores derive the type from an object's first bytes. A reader verifies checksums, but would report a page as a
//! corrupt object. Such a response therefore counts only if the store lists the object with the same size and ETag.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{TryStreamExt, future};
use object_store::path::Path;
use object_store::{
    Attribute, CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug)]
pub(in crate::store_client) struct HtmlCheckingStore(pub Arc<dyn ObjectStore>);

impl std::fmt::Display for HtmlCheckingStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A listing and a header can differ in the quotes, and a proxy can mark the header as weak.
fn get_bare_etag(object: &ObjectMeta) -> Option<&str> {
    Some(
        object
            .e_tag
            .as_ref()?
            .trim_start_matches("W/")
            .trim_matches('"'),
    )
}

impl HtmlCheckingStore {
    async fn is_listed(&self, path: &Path, object: &ObjectMeta) -> Result<bool> {
        let mut offset = path.to_string();
        offset.pop();
        let offset = Path::parse(offset).unwrap_or_default();
        let listing = self.0.list_with_offset(path.parent().as_ref(), &offset);
        let mut matches = listing.try_filter(|listed| future::ready(listed.location == *path));
        Ok(matches.try_next().await?.is_some_and(|listed| {
            listed.size == object.size && get_bare_etag(&listed) == get_bare_etag(object)
        }))
    }
}

#[async_trait]
impl ObjectStore for HtmlCheckingStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let result = self.0.get_opts(path, options).await?;
        let content_type = result.attributes.get(&Attribute::ContentType);
        if !content_type.is_some_and(|value| value.to_ascii_lowercase().starts_with("text/html")) {
            return Ok(result);
        }
        // The listing's error must not pass for the absence of the object.
        let cause = match self.is_listed(path, &result.meta).await {
            Ok(true) => return Ok(result),
            Ok(false) => "the store lists no object with its size and ETag".to_owned(),
            Err(error) => format!("listing the object failed: {error}"),
        };
        Err(Error::Generic {
            store: "object store",
            source: format!("the response to the GET of {path} may be a proxy's page: its Content-Type is text/html, and {cause}").into(),
        })
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.0.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}
