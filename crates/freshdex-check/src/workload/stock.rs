//! Sells products through a guarded script, and checks that no unit is sold twice or lost.
//!
//! Each sale takes one unit and one `_version`, so the two always add up to the initial stock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Context;
use crate::checker::{Violation, ViolationKind};
use crate::client::Failure;
use crate::wait_until;

const INITIAL_STOCK: i64 = 100;
const SALE_INTERVAL: Duration = Duration::from_millis(20);
const SALE_SCRIPT: &str = "if (ctx._source.stock >= params.count) { ctx._source.stock -= params.count } else { ctx.op = 'noop' }";

/// The sales of one product. All sellers compete for the last one, until it is sold out.
#[derive(Default)]
pub struct Product {
    /// The stock after each acknowledged sale.
    remaining_stocks: BTreeSet<i64>,
    unknown_count: i64,
}

impl Product {
    /// Returns whether the product is sold out.
    fn record_response(&mut self, response: &Value) -> anyhow::Result<bool> {
        let stock = read_stock(&response["_version"], &response["get"]["_source"])?;
        if response["result"] == "noop" {
            ensure!(stock == 0, "a sale was refused at a stock of {stock}");
            return Ok(true);
        }
        ensure!(
            self.remaining_stocks.insert(stock),
            "two acknowledged sales have left a stock of {stock}"
        );
        Ok(false)
    }

    fn check_final_document(&self, document: &Value) -> anyhow::Result<()> {
        let stock = match document["found"] == false {
            true => INITIAL_STOCK,
            false => read_stock(&document["_version"], &document["_source"])?,
        };
        let sale_count = self.remaining_stocks.len() as i64;
        let taken_count = INITIAL_STOCK - stock;
        ensure!(
            (sale_count..=sale_count + self.unknown_count).contains(&taken_count),
            "{taken_count} units were taken by {sale_count} acknowledged sales and {} with an unknown outcome",
            self.unknown_count
        );
        ensure!(
            self.remaining_stocks
                .first()
                .is_none_or(|&lowest| stock <= lowest),
            "the stock has risen to {stock}"
        );
        Ok(())
    }
}

fn read_stock(version: &Value, source: &Value) -> anyhow::Result<i64> {
    let stock = source["stock"]
        .as_i64()
        .context("the source has no stock")?;
    ensure!(
        stock >= 0 && *version == INITIAL_STOCK - stock,
        "the stock is {stock} at version {version}"
    );
    Ok(stock)
}

impl Context {
    fn format_product_path(&self, endpoint: &str, product: usize) -> String {
        format!("/{}/{endpoint}/r{}p{product}", self.index, self.run_id)
    }

    fn report_stock_error(&self, kind: ViolationKind, product: usize, error: &anyhow::Error) {
        let time = self.clock.format_time(self.clock.get_time());
        let violation = Violation::new(kind, format!("product {product} at {time}: {error:#}"));
        self.report.lock().add_violation(violation);
    }

    pub(super) async fn run_seller(self: Arc<Self>, node: usize) {
        let body = json!({
            "script": {"source": SALE_SCRIPT, "params": {"count": 1}},
            "scripted_upsert": true,
            "upsert": {"stock": INITIAL_STOCK},
            "_source": true,
        });
        while self.is_running() {
            let product = self.products.lock().len() - 1;
            let result = self.clients[node]
                .post_json(&self.format_product_path("_update", product), &body)
                .await;
            self.record_sale(product, result);
            sleep(SALE_INTERVAL).await;
        }
    }

    fn record_sale(&self, product: usize, result: Result<Value, Failure>) {
        let mut products = self.products.lock();
        match result.map(|response| products[product].record_response(&response)) {
            Ok(Ok(false)) => self.report.lock().sale_count += 1,
            Ok(Ok(true)) if product + 1 == products.len() => products.push(Product::default()),
            Ok(Ok(true)) | Err(Failure::NotSent(_) | Failure::Refused(..)) => {}
            Ok(Err(error)) => self.report_stock_error(ViolationKind::WrongStock, product, &error),
            Err(Failure::Unknown(_) | Failure::Disconnected(_)) => {
                products[product].unknown_count += 1
            }
            Err(failure @ Failure::Invalid(_)) => {
                self.report_stock_error(ViolationKind::InvalidResponse, product, &failure.into())
            }
        }
    }

    /// Nodes that fail are skipped, since they may have stopped permanently.
    pub(super) async fn audit_products(&self) -> anyhow::Result<()> {
        let product_count = self.products.lock().len();
        let mut node = 0;
        for product in 0..product_count {
            let path = self.format_product_path("_doc", product);
            let read_document = async || {
                let result = self.clients[node % self.clients.len()]
                    .get_json(&path)
                    .await;
                node += usize::from(result.is_err());
                Ok(result?)
            };
            let document = wait_until(self.options.recovery_timeout, read_document).await?;
            if let Err(error) = self.products.lock()[product].check_final_document(&document) {
                self.report_stock_error(ViolationKind::WrongStock, product, &error);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_response(result: &str, stock: i64) -> Value {
        let source = json!({"stock": stock});
        json!({"result": result, "_version": INITIAL_STOCK - stock, "get": {"_source": source}, "_source": source})
    }

    #[test]
    fn product_refuses_double_sale_negative_stock_and_early_noop() {
        let mut product = Product::default();
        assert!(
            !product
                .record_response(&create_response("updated", 7))
                .unwrap()
        );
        for (result, stock) in [("updated", 7), ("updated", -1), ("noop", 1)] {
            assert!(
                product
                    .record_response(&create_response(result, stock))
                    .is_err()
            );
        }
    }

    #[test]
    fn units_taken_must_lie_between_acknowledged_sales_and_those_plus_unknown_ones() {
        let product = Product {
            remaining_stocks: [INITIAL_STOCK - 1].into(),
            unknown_count: 1,
        };
        let is_accepted = |taken_count| {
            product
                .check_final_document(&create_response("", INITIAL_STOCK - taken_count))
                .is_ok()
        };
        assert_eq!([0, 1, 2, 3].map(is_accepted), [false, true, true, false]);
    }
}
