//! Calls the handler of an endpoint.

use futures::future::LocalBoxFuture;

use crate::error::ApiError;
use crate::handlers::{
    Request, aliases, cat, cluster, export, get, index, pipelines, run_until_shutdown, scroll,
    search, statistics, templates, write,
};
use crate::response::Response;
use crate::route::Endpoint;
use crate::tasks;

/// Runs the endpoint's handler, and repeats a read whose cached index definition is outdated.
pub async fn run_handler(request: &mut Request<'_>) -> Result<Response, ApiError> {
    loop {
        let result = run_endpoint(request).await;
        match (result, request.unconfirmed_index.take()) {
            (Err(error), Some(index)) => {
                Box::pin(request.lookup.check_failure(request.api, &index, error)).await?
            }
            (result, _) => return result,
        }
    }
}

async fn run_endpoint(request: &mut Request<'_>) -> Result<Response, ApiError> {
    match request.route.endpoint {
        Endpoint::Bulk => write::write_bulk(request).await,
        Endpoint::WriteDocument(action) => write::write_document(request, action).await,
        Endpoint::GetDocument | Endpoint::GetSource => get::get_document(request).await,
        Endpoint::Search
            if request.route.index_name.is_some()
                && request.parameters.find_value("scroll").is_none() =>
        {
            search::search_indexes(request).await
        }
        _ => start_other_endpoint(request).await,
    }
}

/// Not inlined, because every connection holds memory for the largest future, and each poll probes the largest stack frame.
#[inline(never)]
fn start_other_endpoint<'a>(
    request: &'a mut Request<'_>,
) -> LocalBoxFuture<'a, Result<Response, ApiError>> {
    Box::pin(run_other_endpoint(request))
}

async fn run_other_endpoint(request: &mut Request<'_>) -> Result<Response, ApiError> {
    match request.route.endpoint {
        Endpoint::Bulk
        | Endpoint::WriteDocument(_)
        | Endpoint::GetDocument
        | Endpoint::GetSource => {
            unreachable!("run_endpoint handles the endpoint")
        }
        Endpoint::Search if request.route.index_name.is_none() => {
            Box::pin(scroll::search_point_in_time(request)).await
        }
        Endpoint::Search => Box::pin(scroll::open_scroll(request)).await,
        Endpoint::Count => Box::pin(search::search_indexes(request)).await,
        Endpoint::MultiGet => Box::pin(get::get_many_documents(request)).await,
        Endpoint::MultiSearch => Box::pin(search::run_many_searches(request)).await,
        Endpoint::CreateIndex => Box::pin(index::create_index(request)).await,
        Endpoint::DeleteIndex => Box::pin(index::delete_indexes(request)).await,
        Endpoint::GetIndex | Endpoint::GetMapping | Endpoint::GetSettings => {
            Box::pin(index::describe_indexes(request)).await
        }
        Endpoint::UpdateSettings => {
            Box::pin(run_until_shutdown(
                request.api,
                index::update_settings(request),
            ))
            .await
        }
        Endpoint::Refresh | Endpoint::Flush | Endpoint::ForceMerge => {
            Box::pin(run_until_shutdown(
                request.api,
                index::maintain_indexes(request),
            ))
            .await
        }
        Endpoint::SetIndexClosed(is_closed) => {
            Box::pin(index::set_indexes_closed(request, is_closed)).await
        }
        Endpoint::Analyze => Box::pin(crate::handlers::analyze::analyze_text(request)).await,
        Endpoint::UpdateMapping => Box::pin(index::update_mapping(request)).await,
        Endpoint::GetAliases => Box::pin(aliases::get_aliases(request)).await,
        Endpoint::PutAlias | Endpoint::DeleteAlias | Endpoint::UpdateAliases => {
            Box::pin(aliases::update_aliases(request)).await
        }
        Endpoint::GetTemplates(kind) => Box::pin(templates::get_templates(request, kind)).await,
        Endpoint::PutTemplate(kind) => Box::pin(templates::put_template(request, kind)).await,
        Endpoint::DeleteTemplates(kind) => {
            Box::pin(templates::delete_templates(request, kind)).await
        }
        Endpoint::GetPipelines => Box::pin(pipelines::get_pipelines(request)).await,
        Endpoint::PutPipeline => Box::pin(pipelines::put_pipeline(request)).await,
        Endpoint::DeletePipelines => Box::pin(pipelines::delete_pipelines(request)).await,
        Endpoint::GetIndexStatistics => Box::pin(statistics::get_index_statistics(request)).await,
        Endpoint::CatIndices
        | Endpoint::CatNodes
        | Endpoint::CatShards
        | Endpoint::CatRecovery
        | Endpoint::CatAliases => Box::pin(cat::list_table(request)).await,
        Endpoint::ContinueScroll => Box::pin(scroll::continue_scroll(request)).await,
        Endpoint::CloseScrolls => Box::pin(scroll::close_scrolls(request)).await,
        Endpoint::OpenPointInTime => Box::pin(scroll::open_point_in_time(request)).await,
        Endpoint::ClosePointsInTime | Endpoint::CloseAllPointsInTime => {
            Box::pin(scroll::close_points_in_time(request)).await
        }
        Endpoint::ListPointsInTime => Box::pin(scroll::list_points_in_time(request)).await,
        Endpoint::Reindex => Box::pin(tasks::start_reindex(request)).await,
        Endpoint::UpdateByQuery | Endpoint::DeleteByQuery => {
            Box::pin(tasks::start_change_by_query(request)).await
        }
        Endpoint::StartRebuild => Box::pin(crate::rebuild::start_rebuild(request)).await,
        Endpoint::GetRebuild => Box::pin(crate::rebuild::get_rebuild(request)).await,
        Endpoint::GetTask => Box::pin(request.run_until_abandoned(tasks::get_task(request))).await,
        Endpoint::ListTasks | Endpoint::CancelTasks => Box::pin(tasks::list_tasks(request)).await,
        Endpoint::Snapshots(endpoint) => {
            let handler = crate::handlers::snapshots::run_snapshot_endpoint(request, endpoint);
            Box::pin(run_until_shutdown(request.api, handler)).await
        }
        Endpoint::OpenExport => Box::pin(export::open_export(request)).await,
        Endpoint::ReadExportPage => Box::pin(export::read_export_page(request)).await,
        Endpoint::CloseExport => Box::pin(export::close_export(request)).await,
        Endpoint::GetHealth => {
            Box::pin(request.run_until_abandoned(cluster::get_health(request))).await
        }
        Endpoint::GetReadiness => Ok(Box::pin(cluster::get_readiness(request)).await),
        Endpoint::GetShards => Box::pin(cluster::get_shards(request)).await,
        Endpoint::GetClusterStatistics => {
            Ok(Box::pin(cluster::get_cluster_statistics(request)).await)
        }
        Endpoint::GetMetrics => Box::pin(cluster::get_metrics(request)).await,
        Endpoint::SetMergesPaused(is_paused) => {
            Box::pin(cluster::set_merges_paused(request, is_paused)).await
        }
        Endpoint::GetInfo => Ok(cluster::get_info(request)),
        Endpoint::GetClusterMetadata => Box::pin(index::describe_metadata(request)).await,
        Endpoint::GetClusterSettings => cluster::get_cluster_settings(request),
        Endpoint::ListMethods => Ok(cluster::list_methods()),
        Endpoint::GetStatistics => Ok(cluster::get_statistics(request)),
        Endpoint::GetAsset(asset) => Ok(asset.to_response()),
    }
}
