//! Half of a surrogate pair, as a client leaves it when it cuts an emoji.

use anyhow::Result;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::json;

use crate::fixture::create_options;

const CUT_MEMBER: &str = r#""key\ud83d":"cut\ud83e""#;

#[tokio::test]
async fn half_of_a_surrogate_pair_is_kept_or_refused() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let body = json!({"mappings": {"properties": {"page.views": {"type": "long"}}}});
    client.send_request(Method::PUT, "/shop", body).await?;
    // `@` is the member and `$` its object.
    let script = r#"{"script":{"source":"$.putAll(params)","params":{@}}}"#;
    let concatenation = r#"{"script":{"source":"$[params.key] = 'c' + params.text","params":{"key":"key\ud83d","text":"ut\ud83e"}}}"#;
    let cases = [
        (r#""views":1"#, "_doc/1", r#"{"page.views":2,"page":{@}}"#),
        (
            r#""views":1"#,
            "_update/1",
            r#"{"doc":{"page.views":2,"page":{@}}}"#,
        ),
        (r#""views":1"#, "_update/1", script),
        (r#""views":1"#, "_update_by_query", script),
        (r#""views":1"#, "_update/1", concatenation),
        (CUT_MEMBER, "_update/1", r#"{"doc":{"page":{"views":2}}}"#),
        (
            CUT_MEMBER,
            "_update/1",
            r#"{"script":"ctx._source['page.views'] = 2"}"#,
        ),
    ];
    for padding in ["", &" ".repeat(3000)] {
        for (member, path, body) in cases {
            let source = format!(r#"{{"page":{{{member},"padding":"{padding}"}}}}"#);
            client.post_json("/shop/_doc/1", source).await?;
            let body = body
                .replace('@', CUT_MEMBER)
                .replace('$', "ctx._source.page");
            client.post_json(&format!("/shop/{path}"), &body).await?;
            for path in [
                "/shop/_doc/1",
                "/shop/_doc/1?_source_excludes=page.padding",
                "/shop/_search?docvalue_fields=page.views",
            ] {
                let response = reqwest::get(format!("{}{path}", client.get_url()))
                    .await?
                    .text()
                    .await?;
                assert!(response.contains(CUT_MEMBER), "{body}, {path}: {response}");
            }
        }
    }
    for (path, body) in [
        ("/shop/_doc/1", r#"{"key\ud83d":1}"#),
        (
            "/shop/_update/1",
            r#"{"script":"ctx._source.note = '\ud83d'"}"#,
        ),
    ] {
        let error = client.post_json(path, body).await.unwrap_err().to_string();
        assert!(
            error.contains("400") && error.contains("surrogate pair"),
            "{error}"
        );
    }
    Ok(())
}
